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

## The checks that changed with keys, credit and forwarded copies
2027-01-10. An independent tester (a model) read the changed lines of the tests between d7385501 and 7203773b, which nobody had checked.

| Change | Verdict |
|---|---|
| Simulator: a copy that a mend has adopted may vanish | **Looser:** that went for primaries too, so one that was demoted too soon and dropped in the same round passed. Tightened: it must have stand-ins, like any other |
| Simulator: an object that was put for a key counts as freed until its key names it | As strict. From the key's answer on it has all checks, and a loser must go |
| Simulator: pieces without a grant | As strict. They spend credit, which the receiver is charged for from when it gives it |
| Simulator: a copied piece is compared when it is written, and a slice with its part of the block | As strict. Those bytes cannot change later |
| Simulator: a scatter may pass over a home, also a removed one | Follows the design. It needs a job and a fault of that home or path, and the ref's own home must have the object |
| Simulator: `InvalidArgument` for a made-up name or job, and errors of a node that has not joined | As strict. Each is for a new error, in just its case |
| Simulator: a made job's put whose node dies may leave objects until the job ends | **Looser,** as the manual is. It is [an open bug](../bugs/datasets-put-whose-node-dies-at-its-end.md). The standing job keeps the old check |
| The fault checker takes the home from `ref.home` | **Looser:** a detached scatter could pass over any node for no reason. Tightened: that node or the caller's must lately have had a fault or a stall |
| Promise check: the errors of keyed puts and shuffles | **Looser** than for other puts: any one silent or draining node excused `NodeUnreachable`, even for a read. Tightened to the rule for other puts, and reads have no such excuse. A read's early `Timeout` counts too, and all keys are now read at the end |
| Promise check: `home_named`, lists in a storm, puts after an end, the catalog's return no longer restarts a deadline | Stricter |
| The same, for `store.shuffle` that succeeds | **Wrong:** it asks the catalog and then gets the layout, whose only holder may be silent. Such a call now has `T` from the catalog's return. One that raises keeps the strict rule |
| Promise check: the loss of one of etcd's machines | As strict. It excuses nothing unless the node is also cut off |
| The catalog's requests may grow by 2.5 a second | As strict as it can be: the old bound limited the test's duration. A request for each 500 objects still fails it, unless the run takes 8 s |
| Idle things are counted beside 8 peers, and not 40 | As strict. The bound on the slope is the same, and peers have their own comparison, of 200 with 1,200 |
| Two long streams lose a raw limit of `2 T` (be04f2cf) | As strict. The limit of `T`, net of waits for a core, stays |

Two checks of the simulator were wrong, and were narrowed. Each has failed fewer than one seed in 1,000.

| Check | Why it was wrong | Now |
|---|---|---|
| No copy of an orphan is left after a shortage of room (seed 18000000939) | The stores only claim to be short, so they take the steward's repairs, which can stay one tick ahead of the drops | No copy is left that was there two ticks before the shortage ended |
| A get finds any copy that is in reach (17000002446, 17000002916) | The only holder had been retired, and its cut had ended milliseconds before. No view has such a node | A holder that was cut from the reader and the catalog for `--retire-after` has `T/2` to join again |

## Later changes
Their authors sent most of these to the same tester.

| Change | Verdict |
|---|---|
| A save to S3 fails at a part of its second pack, and the refused URL is `gs://` (46c47707) | As strict. The test now proves that the first pack was whole |
| A list of datasets is timed with `T` = 10 s, and not 4, and is no longer expected to fail (368c2775) | As strict. The limit is still `T`, and the bug took `1.4 T` |
| The alerts' tests follow the new alerts (8273867f) | As strict |
| Clients of a restarted node get `OwnerDied` and can put (805cc561) | As strict. The draft still fails, and the views are compared once more |
| The promise check and the fault test connect with `reconnect=False` | The same as before. So neither covers a client that connects again |
| A gather spares any node that is scattering (c5c205b4) | As strict, for the new rule |
| Under a tenth of the batches may have credit on a full link, and not none (915a8e0f) | **Looser,** by design. The bound on that link's queue stays |
| A job ends with a store that has connected again (4653b1c4) | Gone with the behaviour. Its successor checks the opposite |
| The table of messages' sizes gives way to `test_wire_layouts.py` (a4bd6963) | Stricter: it pins offsets, types and enumerators too |
| Runs are counted in the results that exist (e1168c03), and strangers may change `busy_microseconds` (9f5f8ca6) | As strict. The second is judged from its author's description |
| The README has two examples, and not three. Small changes of helpers, of the ambushes and of a planted bug | As strict |

The tester's own changes to the promise check's rules are in [that run](promise-check-3.0.md). Nobody else has read them.

## Two changes at c4fd25d7
- **Seed 20000000174** freed the name of a put that had raised, on a life that the catalog never admitted, and got `InvalidArgument`. No user can have that name, and the answer is true. The check now allows it for a put that raised for just that reason.
- **`idle-things`** counts a call of the allocator as one step, since one such call took 6,500. With `--seed 3` its tick still differs by 4,300 instructions, and with `--seed 1` by as many the other way. So some periodic work seems to fall into the counted tick or not, which is not traced. The next commits moved that into the seed that the tests run. So it now has 3,700 things instead of 1,200, and still allows under two instructions for each.

## A second reading, up to 1e04b283
An independent reviewer (a model) read every relaxed check since 7203773b. It judged all but these three as strict, or rightly looser. Another tester (a model) then tightened them. The first two have cases in the self-test, which the old rules let pass.

| Change | What it would hide | Now |
|---|---|---|
| a3e592f4: a restarted home counts as failed without any cut | A reachable home that loses a confirmed object | A node that has run since the put counts only if it was cut off or frozen, whether or not it has joined |
| ee1bf71d: any host that is not listed counts as suspect in `locations` | A put with two copies that is confirmed with one | Only if an heir may be answering, and the silence began after the put did. Nor does a node count that was dead or frozen for the whole put, which was an older hole |
| e1168c03: a series with no file of results passes | A figure with no runs behind it | Every series has its runs, or the page says that it is not yet measured |

Both first tries were too narrow, as the next pass showed. A restarted node can hold a second copy as well as a first. And an heir leaves out any suspect holder, and not only the founder.

[The later changes](changed-tests-3.0.md#the-last-changes) have their own verdicts.

## The fuzzer of datasets
A holder that has long failed to reach a founder acts as a second steward, and then keeps its frees to itself. We first blamed the heirs that take over at *suspect*. The founder hears of it from the catalog, but in this fuzzer each node has a catalog of its own. An input with a long silence so left two primaries, and passed once the freeing node had heard the founder again.
The last frees now wait for that, and must then take effect as before.

## A freed object, on a node that is cut off
At 7701f716 the fault test once found no cause for an `ObjectLost`. The object was detached, and had been freed 1.7 s before. The reader's node had cached it, and was now cut off from all others. The checker still counted that copy.
For a while it allowed this error for a freed, detached object on a node that reaches no other. The checker had been right: [the node should have known](../bugs/store-shares-shared-eight-tombstones.md). That is fixed, and the excuse is gone.

## Made-up names of datasets
In seed 20004001179 the workload freed the made-up name of a put that had got no number, and the answer was `InvalidArgument`, which is true. The check allowed that only if the name seemed mistyped, which this one by chance did not.
It now allows it for just those names that no node has given. That takes back the excuse for [a founder that was never admitted](../bugs/jobs-unadmitted-founder-was-foreign.md), which the catalog now knows.
