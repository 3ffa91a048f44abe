# A call that has saved a part on another node can deadlock with a second call there, and raise StoreFull

Status: fixed.

**How it showed.** Two workers each scattered 40 objects of 1 MiB to a third node of 64 MiB with no spill directory, and freed them as soon as the call returned. Both waited for `--full-timeout` (9a). One after the other, they succeeded. Nothing is lost.

**Cause.** Each call had saved a part of its objects there, and waited for the room of the other's part. [Preemption](store-puts-to-others-deadlock.md) freed only what a call held on its own node.

**Fix.** Calls now [book their whole share](../bookings.md) before they save anything. That has fixed it for puts and scatters: the three tests that were expected to fail pass, and so does the simulator's kind `rival-scatters`.

**Drafts.** A draft took its own node's room at `create`, and a second node's only at its seal, so two with `copies=2` could still deadlock. A draft now books all its copies at `create`.

**Test.** `test_two_drafts_of_two_copies_that_each_fit_both_finish`, `test_an_open_draft_keeps_its_copys_room_and_gives_it_back`.

**Cost.** `create` may wait for other nodes' room, and an open draft keeps it for as long as the program writes.
