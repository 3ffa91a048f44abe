# What version 2.0 promises of jobs and of members

This extends the list of version 1 (`tests/promises/promises.md`). It was made from the design, the public interface and [the page on membership](../../docs/membership.md), without reading their implementation.
`T` is `--timeout`. The third column names rules of the promise check (`tests/promises/README.md`), and the last those of the simulator. A dash means "not by that check".

## Jobs
A detached object, and a dataset that was put, is an object of the standing job.

| Id | Promise | Promise check | Simulator |
|---|---|---|---|
| 11a | A job that has been made lasts until it ends, whatever becomes of the node that made it. Any worker on any node can put into it | `job_lives`, `job_call_cause` | `job lives` |
| 11b | A job's object outlives its worker and its node, and never raises `OwnerDied` | `owner_died_cause` | `2b no false error` |
| 11c | A read needs one reachable copy, cached or not, and no owner, lease or majority. No drain causes a false `ObjectLost` | `lost_cause`, `no_hang` | `I5 false loss` |
| 11d | With every copy lost, readers hear within `T` | `lost_in_time`, `gather_in_time` | `3a deadline` |
| 11e | A put returns with `copies` primaries. Only a crash or damage costs one, and at rest there are exactly `copies` again | `copies_made`, `copies_repaired`, `kept`, `lost_cause` | `I1 primaries`, `I4 at rest` |
| 11f | A job that is not detached ends on proof that its creator has ended, within `T` if the creator's node lives. Silence ends no job, until `--orphan-time` | `job_gone`, `job_lives`, `freed_cause` | `job lives`, `I2 free lasts` |
| 11g | Anyone may end a job. The call returns within `T`, frees all its objects, and later puts raise on every node that was not silent | `end_in_time`, `put_after_end`, `gone_after_free`, `job_gone`, `back_to_zero` | `put after end`, `I2 free lasts` |
| 11h | A free or an end holds within `T`, and within `3 T` of its return on a node that was cut off. It lasts while one of the four nodes that recorded it survives, and a rolling restart does not wear it down | `gone_after_free` | `I2 free lasts`, `3b freed` |
| 11i | `refs(job)` gives each object that the job has saved, once, and equal to its put's ref. `jobs()` gives the living jobs | `refs_complete`, `job_lives` | `listing` |
| 11j | A put that raises while its node lives leaves nothing | `failed_put_leaves_nothing` | `I3 failed put` |
| 11k | A job's quota limits its primaries on each node, and `StoreFull` names the job | - | - |

## Members
| Id | Promise | Promise check | Simulator |
|---|---|---|---|
| 12a | A node that joins through any member is soon in every view, and so is one that returns. The next call to it succeeds | `view_complete`, the `_cause` rules | `view joins`, `view converges` |
| 12b | Every node knows of a death within `T`, and `nodes()` leaves the dead out | `view_drops` | `view deaths` |
| 12c | A node that has been found down costs a later call under `T/5` | `down_is_cheap` | - |
| 12d | The view is advice: a wrong one costs time or a surplus copy, and no error | the `_cause` rules | `2b no false error` |
| 12e | Once a node is removed, what its workers owned is reclaimed within `T` | `removal_reclaims` | - |
| 12f | A living node that is removed rejoins, and keeps its jobs' primaries | `lost_cause`, `kept`, `view_complete` | `I1 primaries`, `I4 at rest` |
| 12g | After SIGTERM a node serves its workers until they leave, drains, and exits with 0 by its deadline. A rolling restart loses nothing of a detached job or a dataset | `sigterm_in_time`, `sigterm_drains`, `no_crash`, `lost_cause`, `dataset_lasts` | `sigterm`, `I1 primaries` |
| 12h | A draining node passes a job's put on to another | `unreachable_cause` | `2b no false error` |

## The rules that changed
No limit changed, and no rule for a worker's object.

| Rule | For a detached object in version 1 | Now |
|---|---|---|
| `owner_died_cause`, `gone_after_owner`, `owner_in_time` | Its node's end or silence excused `OwnerDied`, and demanded it | Nothing excuses or demands it |
| `gone_after_free` | No bytes `T` after a free | The same, unless the reader, the caller or a possible holder was cut off, or the caller's node died. Then it is as for datasets: `3 T` after the last fault |
| `drained_takes_none`, `unreachable_cause` | A put on a draining node had to raise | It has to succeed |
| `lost_cause` | A cached copy counted once it had been reported. A drained node that stopped during the get excused the error | A cached copy counts at once, and that node excuses nothing |

The check used to stop a drained node with SIGTERM. That now waits for the workers, so it uses SIGINT.
