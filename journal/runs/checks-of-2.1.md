# Independent checks at 77ff3243

2027-01-09. An independent tester (a model) ran the first three. None showed a loss, wrong bytes, a crash or a hang, and none passed whole. They were not repeated after later fixes.

## The promise check
Seed 816401 failed. Of 32 profiles 25 passed, with 1,312 faults and 1,479,404 calls.

| Violations | What | Judgement |
|--:|---|---|
| 487 | A list raised `NodeUnreachable` | The check did not yet allow for [whole lists](../lists-by-audits.md). All 359 that were sorted met a long cut, a pause or a kill. It was not shown that each error was needed |
| 3 | A put was refused behind a cut | Probably meant |
| 1 | `ObjectLost` after `1.11 T`, under a pause and overlapping cuts | Probably a bug. Not traced |

The check's rules have been changed since, and have not run on real nodes.

## The reproducers
107 of 113 were sound. One showed the cut-off ProxyStore node, which d9dd7acb then fixed. One assumes a default of one copy for datasets, and is sound with `copies=1`. Four lacked GlusterFS, SciPy or PyTorch.

## A second load and checker
| Seed | Cluster | Calls | Violations |
|---|---|--:|---|
| 8101 | 16 nodes, `T` = 10 s | 11,209 | 10 puts were refused in a split. 5 lists raised, of which the four that were read named [a drained node](../bugs/jobs-lists-raise-for-a-drained-node.md) |
| 8102 | 6 nodes, crashes | 4,332 | None |
| 8103 | 6 nodes, full stores | 6,724 | An error took `1.3 T`, of which its own node was paused for `0.4 T` |
| 8104 | 6 nodes, drains | 3,753 | 5 lists raised for a drained node. 82 expected a job to end with its driver's node, as in version 2.0 |

## The reproducers of earlier bugs
We ran these ourselves, at 312940dc. 142 were sound, none showed its bug, and five need NFS, a newer Python or cgroups of version 2. Seven failed in their set-up:
- Four expect further copies on the next node by address.
- One looks for a loader's files among its first thread's descriptors. It is sound once it looks in all threads.
- One expects `ready` as the first line of a log, and one did not catch a put between two copies.

They were run again at 93b0c051, with those of version 2.0's crashes, hangs and false errors, and 160 of 178 were sound.
- One shows [an open bug](../bugs/transfer-holder-named-late.md), by `0.05 T`.
- Three assume one copy of a dataset, and are sound with `copies=1`. One is sound with SciPy installed.
- One counts on a drain passing over the owner's and the reader's nodes. It is sound when the drain does.
- Five fail in their set-up as before, and were not adapted. Seven need PyTorch, NFS, a newer Python or cgroups of version 2.

## Tests that got weaker
Another model read all changes to tests from 9bd032f8 to 798df647. [Each of its findings has been judged since](loosened-checks.md):
- `listings_test.cc` allows `0.25 T` more after a thaw, in which the member catches up. Its other limits are back at `0.75 T`.
- The simulator's shortage of room lasts a timeout instead of an instant.
- A test no longer demands a repair beside a vanished worker's cache.
- The promise check excuses a detached put on a node that is cut off.
- The simulator excuses a list's error by any long fault, and by any dead member.
- `primaries_of` in `test_dataset_faults.py` passes over errors even with no fault.

Promise 10d had also lost the words that the caller's node remembers a free, though the code and its test had not. They are back.

## The checks at f8667766
An independent tester (a model) ran both checks. Neither showed a loss or a wrong byte, and neither passed.
- The promise check, seed 881207, had 2,014 violations in 572,013 calls. Of those, 2,011 come from `rules_jobs.py`, which wrongly counts the objects of puts that raised. A corrected copy of the rule cleared five of the six profiles, and ran out of time on `heirs`. The other three are `NodeUnreachable` during cuts, and are not fully traced.
- The check of histories, seed 88101, had six in 7,943 calls. Two are a job that outlived its node's stop, as it now should, and four are errors of lists.

`test_a_relay_cannot_talk_nodes_out_of_encrypting` failed once, on a stream longer than a greeting. It counted connections from before its set-up, when both nodes encrypted and a restart's audit could open one. It now counts only later ones, and demands that all of them were tampered with.

## Checks of the last fixes
Independent testers (models) ran these while fixes were still being made.
- The promise check at d8af7d16, seed 88213, had 7 violations in 921,175 calls, and 7 more on a noisy machine. One was a short `refs` while a cut healed, which 99234c5a fixed. Four were `NodeUnreachable`, and the two that were read named a member that was cut off. Two were slow drains under overlapping faults, and were not traced. At 072d19eb, seed 88214, it had none in 437,905 calls, and 2 noisy ones.
- Nine runs of the check of histories showed no loss and no wrong byte. Only some of their violations were traced.
- Another model read all changes to tests from f8667766 to f51615e5, and repeated the new cluster tests about 3,000 times with no failure. It found one excuse too wide: the simulator let a draining pair fail any call about jobs. That has been narrowed.

## The main job on 600 nodes, at f51615e5
`plasmid bench storm --seed 41` ran its four rounds, with 193 faults. No byte was wrong, and it reported one violation: a scatter's `NodeUnreachable` without a cause.
That scatter's own node could receive nothing for 16.6 s, so it could make no second copy. We judge the error right and the rule too narrow, and have left the rule as it is.

## The final checks, at f51615e5
An independent tester (a model) ran these. None showed a loss or a wrong byte, and none passed whole.
- **The promise check,** seed 2701100107, failed with 2 violations in 1,468,763 calls, under 1,306 faults in 32 profiles. Both were `NodeUnreachable` for a put into a job that was made beyond a cut. The tester judged those errors right.
- **The check of histories** had 54,031 calls, with seeds 270111 (16 nodes, `T` = 10 s), 270112 and 270113. Of 79 violations, 73 expect a job to end with its driver's node, as far as they were read, and 3 are puts that a cut-off node rightly refused. Three were not traced: a scatter that failed for healthy nodes beside a silent one, an error `0.9 T` after its node thawed, and `jobs` raising in a partial cut.
- **The reproducers of version 2.0's bugs:** 110 of 113 were sound. Two need PyTorch, and one is sound once its set-up is reordered.
- **The reproducers of earlier bugs:** 137 of 154 were sound. One shows [an open bug](../bugs/transfer-holder-named-late.md). Five are sound once adapted, four of them with `copies=1`. Five fail in their set-up and were not traced, five could not run, and one was cut short.
