# A gather's error can be late if an owner dies before a later slice has begun

Status: open.

**How it showed.** At the simulator's seed 175900, with six reads open at a time, every object of a gather had arrived, been freed or been lost within `0.05 T`. The owners' node was killed after `0.18 T`, and the answer came after `1.05 T`. One seed in about 200,000 showed this.

**Cause.** Not fully traced. The first searches wait four ticks for a final list of holders, and keep their places meanwhile. Later slices begin only then. It seems that they find the owner dead before it has answered them, and wait out its timeout.

**Fix.** None was tried. A real node opens up to 262,144 reads at a time, so it would take a gather with more lost objects than it has places or heap for.

**Test.** `test_a_gather_in_slices_fails_in_time_though_its_owner_dies_meanwhile`, which is expected to fail. The seed fails at commit 3c3fd5c. Later changes have shifted it, so that it passes without a fix. A test that needs no seed is still to be written.

**Cost.** None.
