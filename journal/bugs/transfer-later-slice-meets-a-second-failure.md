# A gather's error can be late if an owner dies before a later slice has begun

Status: fixed.

**How it showed.** At the simulator's seed 175900, with six reads open at a time, every object of a gather had arrived, been freed or been lost within `0.05 T`. The owners' node was killed after `0.18 T`, and the answer came after `1.05 T`. One seed in about 200,000 showed this.

**Cause.** The first searches wait four ticks for a final list of holders, and keep their places meanwhile. If the owner dies in the fourth tick, they end after 16 with the lists that they have. Later slices begin only then. They have no list at all, so they must wait until the owner has failed, 18 ticks after its last proof. A gather of one slice is in time.

A silent holder did the same, and for longer, as at seed 1000023615. The `OwnerSweep` began only after 14 ticks and needed a recent list, so an owner that died before then made the error late by up to `0.7 T`.

**The first fix** mended the case of a silent holder. The sweep begins with the searches, and a list stays good while its owner is silent, as a search's does.
The first case is left, and with one holder is late by at most `0.1 T`. A real node opens up to 262,144 reads at a time, so it takes a gather with more lost objects than it has places or heap for, and an owner that dies between the second tick and the fourth.

Seed 3184 at 17ec9973 showed a longer delay. The home had restarted, the other holder was cut off, and the owner died after five ticks. The first slice failed after 18, and the second then named the same object and searched again.
A later slice now shares the verdict of any of the first 256 objects that failed (`LostInBulk.OneThatIsNamedInEverySliceFailsInTimeThoughItsOwnerDiesMeanwhile`). That is all that it mends. By reading, *other* objects of a later slice
still wait in this case for their owner to fail, since no sweep covers a home that answers. They are then late by as long as the owner lived into the call.

**Two ways were worked through, and not built.** The owner's last proof is from tick 4 at the latest, so 16 ticks instead of 18 would be in time. But that takes half the time to reconnect from an owner that was only cut off, and the object may have a second holder. Or the sweep could ask the home about each object and then the owner, both within the first two ticks. It would then declare losses on lists that are not final, since reports may be held back for three.

**An attempt** probed the owner at once with each lookup, so that its 16 ticks began with the question for the final list. The unit test's error then came after exactly `T` instead of `1.05 T`, which leaves no time to deliver it. Seed 1000023615 was still late, so the change was not kept.

**Fix.** The second of those two ways, as part of [the lookout](../failure-detector.md#revisited-a-long-calls-verdict-is-a-lookup). It asks the home and then the owner from the second tick on. A list that is not final counts after 16 ticks, as a search's does.

**Test.** `LostWithTheirOwner.*`, `Heap.AGatherInSlicesFailsInTimeThoughItsOwnerDiesMeanwhile`, and the simulator's `mixed-gather` seeds.

**Cost.** A gather that stands still for a tick asks about all its later objects. If any is in trouble, each takes 8 more bytes. An object whose owner dies before it could be asked fails with that owner, within `T` of that death.
