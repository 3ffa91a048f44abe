# A job that is in use can be dropped as an orphan

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A job's creator has lost its node, the job goes on for longer than `--orphan-time`, and another call needs its room. Each put or get should start that time anew (7a), but in four cases it does not, and saved objects are dropped.

**Cause.** Word of a use is not always sent, nor always heard.

| The use | Why it does not count |
|---|---|
| A stream's later items | Only the stream's first request is counted |
| A node's first get from a share | The node learns which job that is only with the bytes |
| Any, while a holder is paused | The word goes once, to the members that are up |
| A put from a node that was away | A node tells others only if its own count is high. Only the nodes that take that put's copies start anew |

**What was tried.** 3ab88dcd made a use count on every node. It left these cases, and made the last one worse: the put's own new copy could go at once. A commit now restarts its holder's count again (`test_a_put_from_a_node_that_was_away_restarts_the_orphan_time`). A holder could ask the members before it drops anything. A detached job is never an orphan.

**Test.** `test_a_job_that_a_stream_reads_is_no_orphan` and the two after it, expected to fail. Those two are in `make soak`.
