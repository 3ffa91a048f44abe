# A few of the simulator's seeds in 10,000 fail

Status: open.

**Who found it.** The simulator, above all in its kinds `jobs` and `dataset-waves`, in which nodes leave, are removed or never return.

**How it shows.** In the last sweep 4 of the first 10,000 seeds of `jobs` failed, and 3 of as many of `dataset-waves`. Any change shifts the seeds. These failed at or near 072d19eb:

| Seed | What happens |
|---|---|
| 17000004226, 17000014756, 17000016217, 17000006996 | A get's error is up to a tick late. In the first three, each slice of [a long gather](transfer-huge-gather-fails-late.md) costs a roll call. This is the most common kind |
| 17000031067, 20000006602, 14000003684 | Another error is late. Not traced |
| 20000003341 | A put on a draining node raises at once. Not traced. In 17000001185 that node had just restarted and knew too few members, which the catalog has ended: `test_a_node_that_stops_right_after_its_start_knows_where_to_save_a_result` |
| 19000005700, 20000013649 | A free raises `NodeUnreachable` on a slow link. Its messages seem to wait behind payload, while pings pass |
| 20000004356, 20000028613 | A dataset's put raises `NodeUnreachable`. Not traced |
| 23000023389 | `OwnerDied` for an owner that runs. Not traced |

With the catalog, 17000700165 and 17000700469 failed among 2,000 seeds of `jobs` at 94c47cff. In each a get under a cut answered just after its deadline. Neither is traced, nor are 17000500248 and 20000001885, a late get and a put's `NodeUnreachable`.
Seed 23000000014 is of the first kind at the commit "Record one more seed with a late gather": each of its seven slices waits a tick for a roll call. The next commit only shifted that seed, and fixed nothing.
In 20000000273, at ad1e8586, a put on a node that had just restarted and been drained raised at once, without one offer. That node had no proof of its last life's end, so it had not joined, and the error was right. It blamed the drain, and now says that the node has not joined.
In one more seed of `jobs`, a draining node passed a put on to a removed member that still ran, and then raised `NodeUnreachable`. The cause is not traced.
In one seed of 1,000 of `job-cases` (18000000939, at "Strike a failed put's numbers from its witnesses' logs" or just before), an orphan outlasted a shortage of room. Each time a holder dropped it, the heir had a new copy made from the other, just before that one dropped it too.
In 17000005037 and 24000500286 the checker seems to be at fault, which is not proved. At e7ed1529, 4,000 new seeds of `jobs` and as many of `dataset-waves` all passed.

At 6085b249, 4,000 new seeds of each of six kinds of jobs gave six failures, and no loss among them. In 23000702507 `locations` left out a holder that ran 16 times slower and whose probe was overdue, so its owner had just replaced it.
In 17000702547 and 20000700227 a founder that kept no copy hedged within a rack, which is [fixed](jobs-puts-returned-in-one-rack.md). These are not traced: 19000701904 and 20000700303 passed over a home without cause, and 20000702665 read a master copy twice.

Seed 17000006140 led to [a fix](jobs-two-stewards-undid-each-other.md). In seed 20000007651 a put seemed to return with a primary too few, which was the checker's fault.
The holder had confirmed the commit, as 6a asks, and then found the copy damaged in the same round. The checker looked only between rounds, and so never saw that copy committed. It now reads commits off the wire, and the same run passes.

Just before 01c0c206, 2 of 4,000 new seeds of `jobs` failed, and 2 of as many of `dataset-waves`. None was a gather in slices, since [most of that kind is fixed](jobs-later-slices-searched-anew.md). One was [the checker's fault](../runs/loosened-checks.md#made-up-names-of-datasets), and these stay open:

| Seed | What its trace suggests |
|---|---|
| 17004002055 | A home that had lost power came back empty during a get. Its no counted as news, so the search had 16 more ticks, and a silent bystander used them. The error came after `1.03 T` |
| 17004002601 | A get began 60 ms after the catalog's return, before the heir had connected again. So it raised `ObjectLost` for an object that was freed |
| 20004000234 | A draining node thawed after `2.3 T`, and a put there raised at once, when the one node that it asked was draining too. Why it asked no other is not traced |

**What was tried.** Sweeps of about 150,000 seeds led to these fixes: [false losses](jobs-verdicts-on-incomplete-rolls.md), [hung puts](pushes-doubts-restarted-a-wait-for-room.md), [a livelock](jobs-home-was-promoted-for-ever.md),
[a surplus](jobs-spare-was-promoted-for-ever.md), [leftovers](jobs-copies-from-stripes-had-no-job.md) and [late gathers](jobs-long-gathers-met-silence-anew.md).
About 200,000 more led to those of [two](jobs-unjoined-node-saved-unannounced.md) [short counts](jobs-drained-node-was-a-witness.md), [a false `JobEnded`](members-unjoined-seed-forgot-whom-it-met.md),
[a free that was lost](jobs-caller-did-not-teach-the-founder.md), [a list's false error](jobs-list-waited-for-a-share-that-was-gone.md) and [needless probes](transfer-vanished-owner-was-probed-for-nothing.md).
Two more, 17000011493 and 20000024812, were [one bug of drains](drains-missed-copies-that-came-during-a-stop.md). No fix was built for those in the table. Earlier versions of this file have the seeds of earlier sweeps, some of which were never traced.

**Test.** `test_jobs_keep_their_promises_in_many_seeds`, expected to fail, in `make soak`. It stops at the first seed that fails, so it does not show each of these.

Five seeds in which lists raised needlessly, and a short count in 17000805899, went with [lists by audits](../lists-by-audits.md). [Their successor](../whole-lists.md) has stricter checks.
