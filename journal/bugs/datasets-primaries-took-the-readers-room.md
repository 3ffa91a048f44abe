# Primaries of datasets took the room that readers need, so gets raised `StoreFull` for good

Status: fixed.

**How it showed.** An independent tester of the commands found two cases, both in stores of 64 MiB.

- A node had spilled objects of 8 MiB. Datasets of 1 MiB were put there until one was refused, or came by a drain. No object could then be read on that node, against promises 2b and M3.
- A drain of 60 datasets of 1 MiB filled a busy node to 63 MiB, while two others stayed at 19 and 22 MiB. A get of 12 MiB, which had fitted there, then failed.

**Cause.** Objects have two rules that datasets lacked: a new primary [leaves room to read back](store-full-disk-left-no-room-to-read-back.md), and a placement leaves readers a quarter of the store if it can go elsewhere.

**Fix.** A dataset's primary waits for the same headroom as an object's. Since it can never be spilled, all such primaries together also leave room for the largest spilled object, whatever the disk could still take.
A node tells keepers whether its room is ample or tight, and a keeper chooses tight nodes last. An order says which room the node was chosen with, since many keepers choose at once.
A cached copy was at first promoted regardless if no primary was left, which was [a bug of its own](datasets-promoted-copies-filled-a-reader.md).

**Test.** `test_dataset_room.py`, and `DatasetDrains.LeaveABusyNodeAQuarterOfItsStoreWhileOthersHaveRoom`. `DatasetDrains.TakeThatQuarterIfNoNodeHasMore` guards the other side.

**Cost.** A node that has spilled takes fewer datasets: it keeps back its largest spilled object, and up to a sixteenth of its store more. A put or a drain that needs that room fails.
Fields of `DatasetStatus`, `KeepDataset` and `DeclineDataset` changed. A cached copy on a tight node is no longer promoted ahead of a roomy node, so more bytes may move.

**Wrong guesses.** We first kept back exactly the largest object's size. The gets still failed, since some of that room lay in holes that no dataset fitted.
The sixteenth is a margin for such holes and no proof: beyond it, [the open bug about moves](datasets-large-primary-cannot-move.md) applies.

**Review.** Another tester found that a node whose spill file was full still took orders. A cached copy was then promoted in the room for reading back. A new one waited for headroom that could not come, and an open on that node waited with it for `--full-timeout`. A node now declines if its full disk would leave no room to read back even with every view ended: `test_a_node_whose_disk_is_full_declines_a_primary_at_once`.
That check had two faults. It took a primary with a view for room that would come back, so a promotion now counts all that is pinned as staying: `test_a_view_does_not_hide_that_the_disk_is_full`.
And a node whose disk had failed once declined for good, [which an order now mends](datasets-busy-node-counted-as-full.md). While the disk is full or has failed, views can keep a cached copy from being promoted.
