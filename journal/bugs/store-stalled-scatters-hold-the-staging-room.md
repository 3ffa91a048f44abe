# Scatters to one stalled node can hold up those to others

Status: open.

**How it showed.** An independent check of the promises found it. On a node of 64 MiB with no spill directory, three workers each scattered 15 MiB to a node that was frozen, or full. A fourth worker's scatter to a healthy node waited for `T`, or for `--full-timeout` (5b). Nothing is lost. A call stages at most 256 MiB, so an empty store of 64 GB needs over a hundred such calls.

**Cause.** Staging takes at most half of the available room, and all destinations share that half. Only within one call is a stalled destination's part limited.

**Fix.** None. With a spill directory, [staged objects are spilled](store-staged-objects-were-pinned.md) to make room. Two designs were worked through and not built. To let each call take half of what the others leave gains only a few calls. To let a call that has staged nothing pass the limit takes the room in which nodes that scatter to each other receive, so a delay would become a false error. A limit for each destination needs `Allocate` to name the batch's homes, and the worker to turn to another home when it is refused.

**Test.** `test_scatters_to_a_frozen_node_hold_up_none_to_another` is expected to fail.

**Cost.** None.
