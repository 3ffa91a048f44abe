# A read of one Polars column fetched every column of categories

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A reader whose store had room for its column many times over got `StoreFull`.

**Cause.** Columns that Arrow cannot hold were left inside the pickle, which a column read fetches whole.

**Fix.** Each such column is pickled into a buffer of its own.

**Test.** `test_a_read_of_one_polars_column_fetches_no_categories`.

**Cost.** Format: those columns name a new function, and older values still load.
