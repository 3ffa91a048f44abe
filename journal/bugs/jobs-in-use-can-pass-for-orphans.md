# A job that is in use can be dropped as an orphan

Status: fixed.

**Who found it.** An independent tester (a model).

**How it shows.** A job's creator has lost its node, the job goes on for longer than `--orphan-time`, and another call needs its room. Each put or get should start that time anew (7a), but in four cases it does not, and saved objects are dropped.

**Cause.** Word of a use is not always sent, nor always heard.

| The use | Why it does not count |
|---|---|
| A stream's later items | Only the stream's first request is counted |
| A node's first get from a share | The node learns which job that is only with the bytes |
| Any, while a holder is paused | The word goes once, to the members that are up |
| A put from a node that was away | A node tells others only if its own count is high. Only the nodes that take that put's copies start anew |

Held views did not count either, and a put that waited for room could take that of its own job. A worker's silence was also counted while the holder itself was cut off.

**Fix.** Each node notes its own workers' uses, and once a round all that is still open. A holder asks every member just before it drops anything. Workers and jobs share one clock, which stops while the node is out of touch. [The decision](../ends-and-orphans.md#orphans) has the options.

**What failed.** 3ab88dcd had a node tell all others of a use, if its own count of the creator's absence was high. That left these four cases, and made the last one worse. A second patch let a commit restart its holder's count. Both are gone.

The first version of this fix, 09a89e15, answered from the last round. An independent tester (a model) so lost the job of a connected driver, whose node had a far longer `--orphan-time`. A node now notes what is open before it answers. The same tester found that a view stopped counting once an adopted object with its pages was read.

**Test.** `test_orphaned_jobs.py`, and the simulator's `job_is_used_without_its_creator`. The simulator's audit of drops now demands a shortage of room, a creator that has been away for `--orphan-time`, and no use within that time.

**Cost.** An orphan stays for up to 3/16 of `--orphan-time` longer. It also stays while a member that is up does not answer, as behind one cut link, and the call that wanted its room gets `StoreFull`. Each node retells each job that is in use up to 16 times in an `--orphan-time`.
