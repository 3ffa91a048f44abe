# The tests that version 3.0 removed, replaced or loosened

2027-01-10. Each author listed such changes, and an independent tester (a model) judged them. It read the diff of `tests/sim/checks` but for the second half of `listings.cc`, and those of the tests of tasks, values and cgroups.
It judged the others from the authors' lists, after comparing the names of all tests before and after to find any that had been left out.

| Tests | Change | Verdict |
|---|---|---|
| Hidden refs: three expected failures, and two tests of the scan of code | They now use the ref inside the task | As strict. `== 0` raises even for a known ref, so `bool` would test more |
| A value takes nothing from a limit on memory | It raises beyond the limit, and no stray write crashes | Gone with the behaviour |
| Covers, about 85 tests | Tests of snapshots | Gone with the feature |
| A cleaner of `/dev/shm` | It now fails a run that it used to spare | **Looser,** but loud and documented |
| A frozen writer of a put's file | Refused, where it succeeded | Follows the design |
| A run waits only once for room | No successor | Accepted: several snapshots each wait, which is only a delay |
| Cache gives way to a repair, a reader or a stopping node | Their opposites | Stricter |
| Expected failures of four cases with no fix | Tests of the wait, or of the remedy | Accepted, since [the arguments](independent-test-3.0.md) hold |
| `--peers`, guests, founding and namesakes, about 80 tests | Tests of identity, names and retiring | Gone with the features |
| A name follows its node | Waits for `locations` | Accepted: the manual lets that lag, and `contains` is still checked at once |
| Recorders, audits, claims and stamps, with their models and planted bugs | Tests and models of the catalog | Gone with the features |
| Frees behind a firewall or a cut | The catalog is behind it too, and the other case has its own test | As strict |
| Lists that raised `NodeUnreachable` for a loss | They raise `ObjectLost`, and a returned list still fails the test | As strict |
| A list after two nodes fall together | First waits `1.5 T` for the shares to close | **Looser,** by design: otherwise there is a doubt, which another test checks |
| Counts of jobs | Waited for | **Looser,** as the interface allows |
| A cached dataset is promoted | At least one primary, and not exactly one | **Looser.** After an objection, a new test checks that exactly one stays |
| A short heir has 400 objects, and not 100 | The same assertions | As strict |
| Simulator: frees, ends and makes | No crash excuses their undoing, and only the catalog excuses an error | Stricter |
| Simulator: lists | A lost object must be listed or reported | Stricter, but for counts and accepted doubts |
| Simulator: a put without the catalog | May fail if some node was also unsound | **Looser** than "puts into open shares go on". On real nodes, none failed while three of six went |
| Simulator: a node that has not joined | Its errors are excused | Accepted: a new state, which the manual describes |
| The promise check | [Its own table](promises-of-3.0.md#the-rules-that-changed) | Written by this tester. [Another reader](second-reading-3.0.md) found seven rules looser, and tightened them |

## The last changes
A second independent tester (a model), who wrote none of these, read their diffs, up to d3eccc58.

| Tests | Change | Verdict |
|---|---|---|
| The fault checker (f312d593) | `ObjectLost` was excused for a freed object on a node that reaches no other | **Looser, and it hid [a bug](../bugs/store-shares-shared-eight-tombstones.md).** It did not even ask that the catalog be out of reach. The excuse is gone, and a story now demands `ObjectFreed` |
| The fuzzer of datasets (a0ec0469) | The last frees wait up to `2 T` for each founder to be heard | The assertion is the same, and is made even if the wait runs out. Accepted, since the fixture was wrong: no real node has a catalog of its own. This fuzzer no longer covers a last free through an heir |
| `idle-things` | 3,700 things and not 1,200, in a larger store | Stricter. It allows 7,000 more instructions and not 2,000, but the slope is the same, and a tick's noise of 4,300 now hides 1.2 for each thing and not 4.3. There is a dataset for every ten things, so a loop of under 20 instructions over those passes, as before |
| The runs of `writes` | One is enough, if the page says so | **Looser,** and below the three runs that any figure should have. The page is honest about it, and the test fails once that sentence goes |
| `test_leaving_jobs.py` | The connection is shown to be lost before the restart, and not after it | As strict. Leaving the job is still the first call to the new node |
| ProxyStore's threads that connect again | The stand-in for `connect` passes on all arguments | As strict |
| The files that a save leaves (e275abfc) | One more, the spare manifest | As strict. The list is still exact |
| Simulator: a free may raise `InvalidArgument` | Only if the put never got a number | Stricter for the numbers of a node that has not joined. Any other such name was made up by the workload |
| Simulator: `locations` | An empty answer is wrong while a member has a copy | Stricter |
| Simulator: `last-copies` | A third of its seeds play a new script | As strict, with a third fewer seeds of the old one |
| A scatter whose home restarts | No longer expected to fail | Stricter |
| The README's shell example | Runs without a copy of `examples` | Stricter |

That tester also changed rules of two checkers, which [its own page](promise-check-3.0.md#the-rules-that-were-mended) lists. The maintainers, who wrote none of those changes, then read them:

| Rule | Verdict |
|---|---|
| A node may be passed over for 10 s after its link was choked | Accepted. That is the manual's rule, and the self-test refuses 10.1 s |
| A list may raise after a death, if a living node was removed by force within `2 T` | Accepted. That is a second failure, and a short list is still refused |
| A restarted holder that is cut off counts as failed | Accepted. It extends the rule for a home to every holder |
| Opening a shuffle may fail as a put does | Accepted. The rule for puts then asks for a cause |
| The fault test lets a drained node be its own scatter's last resort | **Looser.** That the copy was handed on is now checked only when the node stops |
| Each published case needs exactly three runs | Stricter: the exemption above is gone. The check that two series share a commit went when they became one |

### A test that raced with a repair
`test_a_reader_never_evicts_last_copies` failed once in three runs of the suite. It wanted two refusals in turn to say that the cache was in doubt. A refusal comes at a tick, so the second came at the third tick after the loss.
The heir makes that cache primary at the fourth tick, or in 2 of 76 trials at the third, and the refusal then rightly names primaries. Nothing was evicted.
Our first guess, a longer `--timeout`, would not have helped, since both follow the ticks.

The test now runs in both orders. Each call must name the doubt when it is first, and the doubt or the primaries when it is second. An independent tester (a model) read it with another pattern for the second refusal, and found it nearly as strict:
the second call may meet only primaries, and a stall of 3 to 6 s could still make the first one race.

### A test that assumed an order of reports
`test_the_drain_of_their_holder_does_not_have_a_full_owner_record_them` failed once in four runs of the suite. It pushes to four nodes, of which a full owner records three, and took the fourth for the one that is declined.
But a holder reports after its push has returned. In 20 of 1,500 overloaded trials the fourth's first report overtook another's, and the owner declined that other one. Where we counted before the drain too, the drain had added nothing.
The test now waits for the first three to be recorded. Its assertion is the same, and 900 such trials passed. An independent tester (a model) read the change, and found it as strict.
