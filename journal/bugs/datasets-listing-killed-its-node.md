# Listing the datasets could get the asking node killed for lack of memory

Status: fixed.

**How it showed.** An independent tester of the operators' tools found it. Six nodes held 20,000 datasets with three copies. Sixteen workers on a seventh, whose cgroup had 64 MiB to spare, listed them at once. The kernel killed that node, and its own dataset was lost.

**Cause.** The node kept every copy in the cluster for each listing, and then copied that to the worker's outbox. Each member likewise queued its whole list for each asker. Neither asked the heap budget.

**Fix.** A listing comes in parts, each of which the worker asks for when it has read the last. A part has at most 4 MiB, and a page of at most 64 KiB from each member. Both ends ask the heap budget, and make their share smaller until it fits.

**Test.** `DatasetListing.ComesInSmallPartsAndASilentMemberCostsOneWait`.

**Cost.** `ListDatasets` and `DatasetList` are longer, and a listing takes a round trip for each part. Members were never asked at one moment, and the pages widen the time in which a dataset that moves can be missed.
