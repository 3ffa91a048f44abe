# What version 3.0 promises of the catalog and of lists

This extends [the list for version 2.0](promises-of-2.0.md). An independent tester (a model) made it from the design and the public interface, before the catalog was written.
`T` is `--timeout`. The last column names rules of the promise check (`tests/promises/README.md`).

| Id | Promise | Rules |
|---|---|---|
| V1 | Makes, ends and lists of jobs are linearizable. A call that raised may take effect, but once any call has seen that, no later one sees otherwise. No node answers for a catalog that it cannot reach | `job_lives`, `job_gone`, `put_after_end`, `catalog_asked` |
| V2 | A list that does not raise has all that was saved before the call and not freed before its end, even if every copy is gone. It has nothing that was freed before the call, nor anything that an earlier list had dropped | `refs_complete`, `list_order` |
| V3 | A list that raises `ObjectLost` has what remains in `results`, and handles in `lost`. Once those are freed, the list is whole again | `list_says_lost`, `refs_complete` |
| V4 | A list says that something is or may be lost only if `copies` nodes have failed with no time for a repair between them | `list_loss_cause` |
| V5 | At rest, a job's count is exact within `T` | `job_counts` |
| V6 | A free or an end never comes undone, whichever nodes die | `gone_after_free`, `dataset_gone` |
| V7 | While the catalog is away, the calls that need it raise `NodeUnreachable` within `T`, and name it. An absence of under `T/2` fails no call | `catalog_in_time`, `catalog_named`, `job_call_cause` |
| V8 | Gets, pushes, repairs, drains, workers' objects and puts into open shares do not need the catalog | the `_cause` rules, `copies_repaired`, `sigterm_drains` |
| V9 | A catalog with an old or foreign directory counts as away, and costs no object | the same, and `kept` |

A list is no snapshot: with `put(new)` and then `free(old)` both during a `refs`, it can have neither. So the check judges each object and each job by itself.

## The rules that changed
No time limit was raised, and no rule for a worker's object changed. A cut from the catalog is recorded apart from cuts between nodes, so that it excuses nothing else.

| Rule | In version 2.1 | Now | Stricter? |
|---|---|---|---|
| `refs_complete` | An object had to be listed only if some node surely had it | It has to be listed, or the list has to raise. The same for `datasets.ls` | Yes |
| `gone_after_free`, `dataset_gone`, `job_gone` | Only a note if all who had heard might have died | Always a violation. `jobs` must obey an end at once, and `refs` a free | Yes |
| The same | A node that was cut from others had `3 T` from its return | So has one that was cut from the catalog | A new excuse, for a new fault |
| `job_lives` | A job could be unknown if all who knew of it were dead or silent | Never | Yes |
| `job_call_cause` | A make, end or free could raise if every other node was silent; `jobs` if any was | Only if the catalog was silent. A member that has been dead for `2 T` excuses no list | Yes, but for the catalog |
| `unreachable_cause` | A life's first detached put could raise if its node was alone | A put that may have to open a share can raise if the catalog is silent | The same, but for the catalog |
| `lost_cause` | A freed object could give `ObjectLost` to a reader that was cut from the free's recorders | To one that reaches neither its founder nor the catalog | The same, for the new design |
| Every `_cause` rule | A node was up once it accepted workers | One that starts while the catalog is away counts as down until `T/2` after its return | A new excuse, for a new fault |
| The counts of `jobs` | At least the objects that some node surely had, at any time | Exact at rest, and otherwise only bounded from above | Both: the interface now lets counts lag |
