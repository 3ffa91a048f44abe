# Each slice of a long gather gave silent members new time

Status: fixed.

**Found by** the simulator.

**How it showed.** About one seed in 2,000 with jobs had a late error. All but one of nineteen allowed only six open reads.

**Cause.** A later slice needed a steward, an heir or a member that nothing had probed yet. A cut-off node that was its own steward waited for itself.

**Fix.** A gather of jobs' objects that stands still beside a failure probes all members. [Some are still late](jobs-rare-seeds-fail.md).

**Test.** Only the simulator, in which the rate fell to about a third.

**Cost.** Those probes, unless the node is overloaded.

**What failed.** At first a node gave up on itself after half a timeout out of touch, and seed 20000022471 got a false `ObjectLost`. It now waits `0.9 T`, and a fetch's present holder always has its full time.
