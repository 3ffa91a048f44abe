# A node whose room was only in use by short jobs got no primary of a dataset

Status: fixed.

**How it showed.** An independent tester of the commands found it. Jobs of 0.2 s on one node kept opening a cached reference. A put with `copies=2` on the only other node raised `StoreFull` at once, and a drain got nowhere.
A lost primary was never made again there, so a second crash lost the dataset.

**Cause.** A node judged its room at the instant of the poll. It got no order, so nothing waited in its line and had the jobs take turns.

**Fix.** A node says that it has no room only if the primary would not fit even with every job, view and wait ended. Otherwise it is *busy*. A keeper orders busy nodes last, and the order waits there as a local put does.
A node whose disk has failed is busy too, since only a request that waits has the disk tried again.

**Test.** `DatasetWaits.JobsThatOverlapKeepNoPrimaryFromTheirNode`, `DatasetWaits.APrimaryThatALongJobKeepsOutFailsNoSmallerOne`, `test_a_node_takes_a_primary_once_its_disk_works_again`.

**Cost.** A put whose other nodes are held by long jobs fails after `--full-timeout`, and no longer at once. A primary that gets its room may leave those jobs none. One value of `DatasetRoom` has a new meaning.

**Wrong guesses.** None.
