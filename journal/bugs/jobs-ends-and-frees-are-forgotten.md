# A node that was cut off for long brings an ended job back

Status: fixed.

**Who found it.** An independent tester (a model).

**How it shows.** One node of four is cut off, and a job is ended meanwhile. The cut heals after 3.5 times `--orphan-time`. The job is then listed again, its object is served, and puts into it return refs. That breaks promise 11g.

A single free is remembered no longer than an end, and by only five nodes. But the same cut did not bring a freed object back.

**Cause.** `Ledger::on_round` forgets an end after `--orphan-time`, even while a member that never heard of it is down. That member tells its neighbours of all its jobs, and they take them for new ones.

Single frees were forgotten too, once their founder had restarted and its heir had seen no copy for `--orphan-time`. The simulator showed that a freed object then comes back.

**Fix.** No record is forgotten for its age. A node numbers its jobs and shares from one counter, so their ends join into ranges, which every node keeps and hands to each new neighbour. The frees of an empty share stay on its recorders until thousands of newer shares are empty. [The decision](../ends-and-orphans.md#ends) has the bounds, and why a returning node is not asked to prove its jobs.

**Test.** `test_a_node_that_was_cut_off_for_long_brings_no_ended_job_back`, `EndedJobs.AreNotRevivedAfterAnyTime`, and the simulator's `holders_miss_an_end_and_frees`, in which every other node may restart meanwhile. The simulator no longer excuses anything after `--orphan-time`.

**Cost.** Making a job takes one more exchange with the worker's own node. Each node keeps about 300 bytes for each life of a node that has made a job or put into one.
