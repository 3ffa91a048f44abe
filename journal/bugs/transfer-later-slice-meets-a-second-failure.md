# A gather's error can be late if an owner dies before a later slice has begun

Status: open.

**How it showed.** At the simulator's seed 175900, with six reads open at a time, every object of a gather had arrived, been freed or been lost within `0.05 T`. The owners' node was killed after `0.18 T`, and the answer came after `1.05 T`. One seed in about 200,000 showed this.

**Cause.** The first searches wait four ticks for a final list of holders, and keep their places meanwhile. If the owner dies in the fourth tick, they end after 16 with the lists that they have. Later slices begin only then. They have no list at all, so they must wait until the owner has failed, 18 ticks after its last proof. A gather of one slice is in time.

**Fix.** None was tried. To give up on the owner sooner would risk a false `OwnerDied`, so it would have to be asked about every object at the start, which is the work that slices avoid. A real node opens up to 262,144 reads at a time, so it would take a gather with more lost objects than it has places or heap for.

**Two ways were worked through, and not built.** The owner's last proof is from tick 4 at the latest, so 16 ticks instead of 18 would be in time. But that takes half the time to reconnect from an owner that was only cut off, and the object may have a second holder. Or an `OwnerSweep` could begin at tick 1, and objects whose lists were empty fail together. That helps only if the sweep ends before the owner dies, which leaves it one to three ticks for over 262,144 objects. It would also load the owners of every long gather that stands still for a tick.

**Test.** `test_a_gather_in_slices_fails_in_time_though_its_owner_dies_meanwhile`, which is expected to fail. It runs a unit test that needs no seed. The seed fails at commit 3c3fd5c, and later changes have shifted it. Seed 1000023615 shows the same at 9fde8a6.

**Cost.** None.
