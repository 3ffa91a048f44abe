# The seal of a draft that a device holds can get the node killed, if a dataset is being made

Status: open.

**How it showed.** Found by reading the code, while fixing [the same for drafts that wait](client-held-pages-killed-the-node.md). The node's cgroup must have less to spare than the draft's size, and the seal must run while a dataset's file is given its pages, or its room is taken back.

**Cause.** The datasets' thread frees that memory and then takes it again. The seal takes it for free meanwhile, and commits new pages beside those that the device holds. The kernel then kills the node.

**What was tried.** The node counts that memory, and dropped drafts and refused slices heed the count. But it is an upper bound. If every slice heeded it, each healthy seal in a tight cgroup would wait for a large file's pages, and could lose its draft after `--timeout`.
A dataset that gave up its memory a few MiB at a time would need no count. That was not built.

**Test.** `test_a_held_seal_takes_none_of_a_datasets_memory`, expected to fail. It failed 12 of 20 runs. It calls up the kernel's OOM killer, so it runs only with `--runxfail`.

**Cost.** None. Unregister a draft's buffer before the seal.
