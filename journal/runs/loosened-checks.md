# Checks that had been loosened, and what became of each

2027-01-09. Two reviews by other models listed the checks that were loosened on the way to version 2.0, and [during 2.1](checks-of-2.1.md). A model that had made none of those changes judged the ones that were left.
"Open" means that the system still fails the strict check, which is a test that is expected to fail.

## Restored
| What had been loosened | Now |
|---|---|
| The kinds `jobs`, `job-cases`, `job-ambush`, `detached`, `dataset-waves` and `timed-pushes` were in no long run | They are in the usual mix. [A few seeds in 10,000 fail](../bugs/jobs-rare-seeds-fail.md) |
| Detached objects never met racks, slow cores or a scarce heap | The kind `detached-limits` has them, and is in the mix. Of its first 5,000 seeds, one had a late error. The check of jobs' calls had to learn that a short heap is a cause for `StoreFull`, as it is for other calls |
| A member could be *down* after a fault of `0.4 T` | `T/2` again, and 5,000 seeds of `members` keep that. Other kinds have slow links, which the promise leaves out |
| The simulator excused a list's error by any long fault, or any dead member | The fault must touch the caller's node or one that the error names. In a calm, `jobs` may raise for one lost life only if something has one copy, or a member was never heard of |
| Datasets had lost their tests of a long drain, and of doubt while a primary is paused | `LongDatasetDrains.*` and `CachedCopies.AreInDoubtWhileTheirPrimaryIsPaused` are back, and needed no fix. A drain's work is bounded by its offers, since censuses are gone |
| The promise check excused a slow SIGTERM by the node's own log, while any machine was dark | The record must also have an object of that machine's workers that may be on the node |
| It excused every detached put on a node that was cut off | Only a life's first with one copy |
| The fault test excused a detached free if any host was out, and the simulator excused frees as it does ends | Both had been restored already. `locations` may raise for any silent member, as all lists may |
| `primaries_of` passed over errors with no fault | That had been restored already |

The two changes to the promise check have run only in its self-test.

## Open
| What had been loosened | The bug |
|---|---|
| The kind `far` was in no test | [Very long paths](../bugs/pushes-fail-on-very-long-paths.md) |
| Nor was `overload`. It now has `test_overloaded_nodes_give_no_false_or_late_error` | [A starved node](../bugs/transfer-starved-node-is-taken-for-dead.md) |
| Errors may be late under overload | [Rationed probes](../bugs/transfer-overload-hides-a-partial-cut.md) |
| Promise 9c has an exception | [The ends of pages](../bugs/store-paged-objects-waste-the-ends-of-pages.md) |
| Most kinds do not time a push's lost objects | [A delayed offer](../bugs/pushes-delayed-offer-restarts-the-timeout.md). At one failure in 29,200, to time all of `make test`'s seeds would fail about one change in four |
| Seeds of `unfair-tcp` fail | [Stripes](../bugs/pushes-stripes-skew-shares.md) |
| Three counts of a dataset's retainers are only lower bounds | [Every reader retains](../bugs/datasets-every-reader-retains.md) |
| A repair need not pass a vanished worker's cache | [That cache](../bugs/owners-vanished-workers-cache-delays-repairs.md) |
| A put whose node dies in its last round trip may leave its objects | [That put](../bugs/datasets-put-whose-node-dies-at-its-end.md). The promise check's excuse has been narrowed to that case |

We tried no new fix for any of these.

## Judged right as they are
| The change | Why |
|---|---|
| The youngest of the jobs that all wait for room fails after a sixteenth of `--full-timeout` | They are in a deadlock, so a longer wait could only end the same way. Promise 3e names the case |
| A dataset's put whose every target gets damaged bytes raises `ObjectCorrupt`, and not `NodeUnreachable` | Those nodes answer. Promise 1b names this error for damage on the wire, and the test still demands one exact error |
| A reader that reaches no node which knows of a free may get `ObjectLost` | It cannot know better. The excuse has been narrowed to just such readers |
| The simulator's shortage of room lasts half a timeout, and not an instant | A node asks the members before it drops an orphan, and a real call waits too. The checks that a job in use keeps its objects are harder for it |
| A listing has `T/4` after a thaw | Members that have thawed must catch up before they answer. The list still ends `0.75 T` after its start |
