# Nothing named a process that pinned a store with an open dataset

Status: fixed.

**How it showed.** A tester opened a dataset of 30 MiB in a store of 32. `plasmid status` listed no pins, and another worker's `StoreFull` named nobody. The operator's page blamed transfers for such memory.

**Cause.** Both looked only at a worker's views and drafts. Its open datasets are kept by another layer.

**Fix.** They count as its views in the status, and `StoreFull` names those who have the most open. Only a worker's first 64 opens are counted, so that an error takes bounded time.

**Test.** `test_a_process_that_has_a_dataset_open_is_named`.

**Cost.** None.
