# On a busy machine, a gather of millions made its node seem dead
Status: fixed.
Reproducer: `transfer_large_gather_makes_its_node_seem_dead`

**How it showed.** With about three runnable processes for each core and a timeout of 1.5 s, a gather of 2 million objects raised `NodeUnreachable`, in three runs of three. Nothing was lost.

**Cause.** Only the fetches [began in slices](store-large-gather-stops-its-node.md). Every other pass over the call was one round of the loop. In processor time, for 2 million objects: 0.9 s to take the call in and give it room, 1.0 s for the reply, 0.8 s for a cancel, and 0.8 s for the death of the worker that had the views. A table of views that had to grow was also rehashed at a stroke.

**Fix.** `Pace` gives all such passes together one step of 32,768 objects in each round.
- The message's buffer is handed to the call instead of being copied, and its pages are touched only as bytes arrive.
- A `RoomClaim` pins and reserves in steps, and undoes that in steps if it fails. `Admission` stands still meanwhile, so room is still given whole or not at all, and two gathers never hold half each.
- `GatherReplies` builds a long reply in steps. The pins of a cancelled call or a dead worker are let go in steps, and so are fetches that nobody waits for. The client releases 4,096 views in a message.
- A large table of views is never rehashed. A second one is begun.

The longest round of such a gather, its cancel, its release or its worker's death is now 0.08 s.

**Test.** `LongGathers.*` count what each round does. `test_a_gather_of_millions_never_stops_its_node_for_long` runs with `make soak`. The simulator and the core fuzzer have steps of 12 and 8 objects.

**Cost.** While a gather of over 32,768 objects takes its room, the node's other calls wait for theirs, except tiny ones. They used to wait for the whole node.

**Review.** An independent review ran gathers and streams of 40,000 objects on a store that had to spill, while objects were freed, an owner ended, calls were cancelled and readers were killed. It also ran three such gathers at once that needed compaction. Every byte was right, no error was false, no put waited for over 0.3 s, and all memory came back. It found that [a gather could miss room](store-long-gather-misses-room.md). Without the fix, the test with 2 million objects fails, and so do the three `LongGathers` tests that count steps.
