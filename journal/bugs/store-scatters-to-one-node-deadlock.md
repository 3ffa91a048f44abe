# A call that has saved a part on another node can deadlock with a second call there, and raise StoreFull

Status: open.

**How it showed.** Two workers each scattered 40 objects of 1 MiB to a third node of 64 MiB with no spill directory, and freed them as soon as the call returned. Both waited for `--full-timeout` (9a). One after the other, they succeeded. Nothing is lost.

**Cause.** Each call had saved a part of its objects there, and waited for the room of the other's part. [Preemption](store-puts-to-others-deadlock.md) freed only what a call held on its own node.

**Fix.** Calls now [book their whole share](../bookings.md) before they save anything. That has fixed it for puts and scatters: the three tests that were expected to fail pass, and so does the simulator's kind `rival-scatters`.

**What stays open.** Further copies that have no booking still wait for room while the first copy holds its own. A draft takes its own node's room at `create`, and needs a second node's only at its seal. Two drafts of over half a store, with `copies=2` on two nodes, can never both be sealed. To book at `create` would hold other nodes' room for as long as the program writes. That was not built.

**Test.** `test_two_drafts_of_two_copies_that_each_fit_both_finish` is expected to fail.

**Cost.** None.
