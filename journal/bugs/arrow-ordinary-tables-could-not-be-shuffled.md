# Ordinary tables could not be shuffled

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `partition` raised for a Polars list of strings, for a slice with a nested field of nulls, and for over 2 GiB of strings. `concat` raised if one producer had only nulls in a column, or narrower codes. A table of 1.3 MB with a categorical column made 210 MB of pieces. A union's pieces had other bytes in each run.

**Cause.** `partition` converted only outermost string views, cast every column, and took from one batch. Each piece was a slice, which keeps its parent's dictionary and a union's unset bytes. `concat` wanted equal schemas.

**Fix.** Views and runs are converted at any depth, and a table is taken from in batches of about 1 GiB. Dictionaries, unions and list views are taken for each piece, which keeps only the entries that it uses. A small dictionary stays whole, since its entries are the categories. So does an ordered one, whose order could not be put together again.
`concat` widens types, and takes pandas' note of each column from a piece that had the wide one. With the first piece's notes, pandas rounded such a column again, as the tester showed. It still refuses a missing column, and integers beside floats or decimals, since `partition` has sent those apart.

**Test.** `test_producers_may_differ_in_width_unit_and_encoding`, `test_a_piece_has_only_its_own_part_of_a_large_dictionary_that_has_no_order`, `test_a_table_that_is_too_large_for_one_batch_is_taken_from_in_several`, and the random tables.

**Cost.** About 25 µs more for each piece and categorical column: 4 million rows into 2,000 partitions take 0.66 s with one, up from 0.59, and 0.52 s with none, as before.
