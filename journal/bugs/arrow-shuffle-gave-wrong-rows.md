# A shuffle of tables split equal keys, dropped rows and mislabelled them

Status: fixed.

**Who found it.** Independent testers (models).

**How it showed.** - With a set for `by`, equal keys went to different partitions in different processes.
- After `ObjectLost` and a rerun, a second `concat` of the same read lacked the first producers' rows.
- Rows got the pandas index labels of the first producer's rows, or none.
- A slice with a fixed-size list of fixed-size lists gave rows the values of others.
- Chunks with different dictionaries lost the order of their categories, and half floats their values, as PyArrow unified them. Such chunks now stay apart.

**Cause.** In that order: the columns were hashed in the order of `by`, which Python salts. `concat` dropped what it had taken. Arrow keeps an evenly spaced index as a note in the schema, which each piece got whole. And PyArrow 27's `take` misplaces such a slice.

**Fix.** A set is sorted. `concat` gives its pieces back to the read when that raises. An evenly spaced index that has a name becomes a column, and one that has none is dropped, as by PyArrow's `take`. So is one that some producer's filter had already dropped. Deep columns are rebuilt with no slice in them.
`concat_arrays` was the first choice for that, but random tables showed that it fails on slices of dense unions.

**Test.** `test_random_tables_keep_their_rows_and_equal_keys_meet`, `test_a_set_of_columns_is_sorted`, `test_concat_has_all_rows_when_a_read_goes_on_after_an_error` and `test_no_row_gets_the_index_label_of_another`.

**Cost.** None for flat tables, whose pieces keep their bytes. Those of pandas frames, deep columns and categorical ones change, so a lost producer must be rerun by the release that first ran it.
