# A column of nulls came back as zeros

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A table with one row and a column from `pa.nulls(1, pa.int8())` came back with 0 for the null. So did one of 64 slices of such a column of doubles.

**Cause.** The short form for tables of plain numbers took the total size of a column's buffers as proof that it had no bitmap. An all-null array uses one buffer as both bitmap and data, which counts once.

**Fix.** The test looks at the buffers themselves.

**Test.** `test_a_column_whose_bitmap_is_also_its_data_keeps_its_nulls`. The random arrays of that file now include such columns.

**Cost.** None known.
