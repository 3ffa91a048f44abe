# A dataset's call can fail falsely on a slow link or behind overlapping cuts

Status: fixed.

**How it showed.** `simulate --kind datasets --seeds 3000` fails on one to three seeds, and the seeds shift with every change. Most give a false `ObjectLost` for an open or `NodeUnreachable` for a put, which breaks 10d.
One read a master copy twice. Each false error came with a node slowed to about 120 KB/s, or with overlapping cuts. Nothing is lost. Three seeds failed before [readers shared a census](../datasets.md#a-crowd-shares-its-census), and the same three just after.

**Cause.** The false errors were never traced. Datasets counted silence on a clock of their own, `0.7 T`, with none of the failure detector's allowance for a queue or a reconnection.
The second read had another cause. A node whose loader died stopped offering to load while it made new files, so the keeper chose another node. The first node still acted on its old leave.

**Fix.** Opens and puts of names now get their verdicts from the same code as gets and puts of [jobs' objects](../one-durability-protocol.md). A leave to load names the offer that it answers, and lapses with that offer.

**Test.** The simulator's kind `datasets`, which passed 8,000 seeds of 8,000 and is now part of every run.
