# A gather's error can be late if an owner dies before a later slice has begun

Status: open.

**How it showed.** At the simulator's seed 175900, with six reads open at a time, every object of a gather had arrived, been freed or been lost within `0.05 T`. The owners' node was killed after `0.18 T`, and the answer came after `1.05 T`. One seed in about 200,000 showed this.

**Cause.** The first searches wait four ticks for a final list of holders, and keep their places meanwhile. If the owner dies in the fourth tick, they end after 16 with the lists that they have. Later slices begin only then. They have no list at all, so they must wait until the owner has failed, 18 ticks after its last proof. A gather of one slice is in time.

**Fix.** None was tried. To give up on the owner sooner would risk a false `OwnerDied`, so it would have to be asked about every object at the start, which is the work that slices avoid. A real node opens up to 262,144 reads at a time, so it would take a gather with more lost objects than it has places or heap for.

**Test.** `test_a_gather_in_slices_fails_in_time_though_its_owner_dies_meanwhile`, which is expected to fail. It runs a unit test that needs no seed. The seed fails at commit 3c3fd5c, and later changes have shifted it. Seed 1000023615 shows the same at 9fde8a6.

**Cost.** None.
