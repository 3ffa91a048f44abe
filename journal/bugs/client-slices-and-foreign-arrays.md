# A slice stored its whole table, and some arrays were copied for each reader

Status: fixed.
Reproducer: `client_arrow_slice_stores_its_whole_table`, `client_some_arrays_are_copied_for_each_reader`

**How it showed.** An Arrow table of 8 MB, cut into 100 batches, took 800 MB, and each batch's reader could see every row. Each get of a Polars frame, a tensor or a subclass of `ndarray` took its whole size in private memory.

**Cause.** PyArrow and PyTorch pickle a slice as its parent's memory and an offset. The others put their bytes inside the pickle.

**Fix.** [The pickler has a rule for each of these libraries](../python-values.md#other-libraries), and users can register more.

**Test.** `tests/cluster/python/test_values_of_libraries.py`.

**Cost.** A slice of a nested Arrow type is copied once as it is put. A reader of a Polars frame needs PyArrow.

**Review.** An independent review compared 3,998 random slices of nested Arrow types with pickle, and tried 13 layouts of subclasses. It found nothing. It did not try Polars or PyTorch.
