# A drain did not give up while other nodes refused its objects for their quota

Status: fixed.

**How it showed.** An independent check of the promises met it with `--quota`. An owner had used up its quota on two nodes, and had 20,000 small objects on a third. A drain of that node with `--patience 4s` moved nothing, and was still running after 40 s.

**Cause.** A destination takes an object's bytes before it refuses it for the quota, and reports them as progress meanwhile. The drain counted each object that it had not heard of yet, so it had one patience for each.

**Fix.** The owner passes on no progress of a copy that is over its quota.

**Test.** `Inspection.BytesThatANodeOverItsQuotaWillRefuseAreNoProgressOfADrain`.

**Cost.** None. The refused bytes are still sent [when the owner insists](owners-insisted-on-a-full-node-first.md).
