# A dataset's call can fail falsely on a slow link or behind overlapping cuts

Status: open.

**How it showed.** `simulate --kind datasets --seeds 3000` fails on one to three seeds, and the seeds shift with every change. Most give a false `ObjectLost` for an open or `NodeUnreachable` for a put, which breaks 10d.
One read a master copy twice. Each false error came with a node slowed to about 120 KB/s, or with overlapping cuts. Nothing is lost. Three seeds failed before [readers shared a census](../datasets.md#a-crowd-shares-its-census), and the same three just after.

**Cause.** Not traced. The likely one is that datasets count silence on a clock of their own, `0.7 T`, with none of the failure detector's allowance for a queue or a reconnection.

**Why it is open.** That code is to be [replaced by the protocol of jobs](../runs/jobs-build-plan.md).

**Test.** `test_calls_on_datasets_give_no_false_error`, expected to fail, and not run by default.
