# A test of a dataset's broadcast failed when its readers started one after another

Status: fixed.

**How it showed.** `test_nodes_that_start_together_read_the_master_copy_once` failed once on a busy machine. In 209 runs of its case there, the holder sent eight copies or more to eleven readers in 10, with a median of 4.5.

**Cause.** The test was wrong. Its dataset of 3 MiB crosses loopback in milliseconds, and busy cores start its readers further apart than that. A reader that comes while the holder is idle is served by the holder,
which is no hot spot. With readers strictly one after another, the holder sent eleven copies in 11 of 11 runs.

**Fix.** The bound on what one node sends has moved to a test on the simulated clock, where the readers do start together. There the holder sends 3.3 to 3.5 copies, and the bound is five instead of eight. The older test still checks the bytes, and that the master copy is read once.

**Test.** `DatasetBroadcasts.ReadersThatStartTogetherServeEachOther`.

**Cost.** None.
