# The long runs for version 2.0

**`make soak` has not passed, and has never run whole.** Three tests fail under TSan, and two of them under ASan. One test marked `soak` fails too. The fault test and the planted bugs pass as far as they were [run again](#the-second-runs).

## The first runs
At ac720bc9 only a part of it ran. The fault test failed 6 of 10 rounds, five planted bugs were not caught, and two tests missed a deadline under ASan.
No run showed a crash, a sanitizer report, wrong bytes or a lost object. The stages ran side by side on four cores on 2027-01-09, so their times are no benchmark.

| Stage | What ran | Result |
|---|---|---|
| Planted bugs | all 105, most with a limit on time | 92 caught, 5 not caught, 8 undecided |
| Faults | 10 of 66 rounds, with 706 faults | 9 violations, of two kinds |
| ASan and UBSan | the cluster tests of membership, durability, datasets and failures, on the fuzzers' build | 987 passed, 2 failed, 17 skipped, 11 failed as expected, 3 passed unexpectedly |
| Fuzzers | all ten, for 20 to 420 s each | no failure |
| Tests marked `soak` | those of datasets, memory and objects, and 8 of the model's 10 parts | 17 passed |

Not run: TSan, the other folders and the Python module under ASan, `pip install` from the source, and the long tests of `test_open_seeds_of_jobs.py`. The 100,000 seeds and the promise check were no part of these runs.

Of their 10 million inputs, the fuzzers had, in thousands: core 105, datasets 26, directory 696, frame 379, handshake 1,035, inbox 260, manifest 800, membership 1,237, ref 1,354 and units 1,493.

### Two long streams were late under ASan
`test_a_long_stream_hears_in_time_that_a_home_which_answers_has_lost_an_object` and `test_a_long_stream_hears_in_time_of_a_loss_behind_many_objects_that_have_a_second_holder` had no error after `2 T`.
They stream 60,000 and 80,000 objects. Instrumented nodes on overloaded cores are the likely cause, but that was not shown, and the tests were not run again.

### Faults
| Options of `plasmid bench faults` | Faults | Violations, by seed | Rule |
|---|---|---|---|
| `--rounds 4` | 281 | 2, 0, 1, 0 | 2b |
| `--rounds 3 --scarce` | 212 | 1, 0, 1 | 8b |
| `--rounds 3 --bad-disks` | 213 | 2, 0, 2 | 8b |

**8b.** A scatter from a draining node to a healthy one succeeded. The two that were looked up were of detached objects, for which the guarantee allows it. The rule made no such exception.

**2b. A node that is cut off can go from `ObjectFreed` back to `ObjectLost`.** Each object was detached and had been freed, and the reader's node could reach no other.
Two of the nodes had said `ObjectFreed` 1.3 and 2.9 s before the get, with `T` at 2 s. The third was the object's home. The rule expected the reader to have the copy that the free had taken.
Only the recorders keep a free for good, so a node that is cut off cannot always name it. It could do so more often: the store has tombstones of lately freed copies, which only the sender consults. `Fetcher::judge` could too. [It now does](../bugs/jobs-cut-off-reader-forgot-a-free.md).

### Planted bugs
The tool used to build a copy of the source at `-O1`, and to compile each file again when its bug was taken out. It now compiles only the objects that a bug changes, at `-O0`, and takes the rest from the release build.
Each core has a bug of its own. Most builds took 11 to 60 s on one busy core, and one for a header 400 s. A bug still has to fail three seeds.

These runs used the tool's builds, but their own order of seeds: 15 s of the default mix, 10 s of ambushes, and then 90 and 400 s of the default mix. Bugs with a kind ran that kind, and bugs of racks ran `racks`.
With nothing planted, 10,000 seeds of the default mix passed. So did 1,000 of each kind that a bug names, but for 14 of `far` and seed 832 of `jobs`.

| Not caught | Seeds that failed |
|---|---|
| `range-keeps-a-denial-to-itself` | none of 500 ambushes, with the new one below. The fetcher's polls may learn of the denial in time anyway. |
| `draining-node-counts-as-a-recorder`, `holder-forgets-its-former-steward` | none of 1,000 |
| `steward-counts-a-former-life` | one of 1,000 |
| `heir-waits-to-be-told` | two of 1,000 |

| Stopped short of 10,000 seeds | Seeds that failed |
|---|---|
| `deadline-restarted-by-search`, `owner-blamed-for-its-links-lag`, `throttle-waits-for-good`, `holder-forgets-a-free`, `grant-revoked-under-a-reading-thread` | none |
| `failed-read-counts-as-restored`, `later-calls-extend-the-deadline` | one |
| `failed-disk-fails-its-reader-at-once` | two |

Since 494d164e an ambush reads ranges after a silence, a restart or damage. It catches `range-needs-no-lease` at ambushes 8, 42 and 65, and `range-skips-its-checksums` at 18, 33 and 52.

## The second runs
These shared four cores too, on a machine with a load of about 80.

| Stage | What ran | Result |
|---|---|---|
| TSan, at cd22befb | all cluster tests but those of the benchmarks | no report. 2,183 passed, 3 failed, 112 skipped, 17 failed as expected, 3 passed unexpectedly |
| Faults, at cd22befb | 6 rounds of `--scarce` and 6 of `--bad-disks`, with 815 faults | no violation |
| Faults, with both fixes below | 12 plain rounds, with 813 faults, and 2 more each of `--scarce` and `--bad-disks`, with 287 | no violation |
| Planted bugs | the 13 that were not caught or undecided | all caught. Six ran again at c7cc47d2, with the tool itself |
| Tests marked `soak`, at c7cc47d2 | only `test_a_get_of_a_jobs_lost_object_fails_in_time` | **failed**: a get is late at seed 17000000832, as in the first runs. The other 2,999 seeds pass |

The hosts were stalled for 56 to 64% of these fault rounds. A stall can excuse an error, so they are weaker evidence than rounds on an idle machine.
Not run: the other 38 fault rounds, the other 92 planted bugs, ASan, the fuzzers, and the other tests marked `soak`.

### Faults, again
**8b: the rule was wrong.** It now accepts a detached scatter from a draining node. It is also stricter, since that drain no longer excuses a refusal of such a scatter. An independent check approved both changes.

**2b: the product was changed, and the rule was not.** Since 7c61d898 a search heeds the node's own tombstones. Seeds 1 and 3, which had failed, pass. Tombstones are a cache of 2,048 runs, so a node that is cut off may still say `ObjectLost` of an old free, and the rule would report that.
A looser rule was written and not taken. The independent check found it too wide: it excused `ObjectCorrupt`, and a reader that had been cut off before the free and so still had its copy.

**A new violation of 2b** came in a short scarce round of `make test`, at cd22befb. [A relay's refusal was taken for the holder's](../bugs/transfer-relays-refusal-blamed-on-the-holder.md), which is fixed and is the likely cause. The same round passed 22 times without the fix.

### Three tests fail under TSan
They are still in the suite as they were. Each ran once more with no other tests beside it, to see whether load was the cause.

| Test | In the suite | Afterwards |
|---|---|---|
| `test_idle_streams_of_local_objects_cost_their_node_little` | its node did not answer within the timeout | the ratio was 0.45, and the limit is 0.4. The larger figure was a whole core, so it could not grow |
| the long stream whose home has lost an object | no error after `2 T` | passed |
| the long stream behind objects with a second holder | its node did not answer within the timeout | no error after `2 T` |

All three put 60,000 objects or more through an instrumented node, against a timeout of 2 s. They probably measure the sanitizer's cost. Leaving them out of sanitized runs changes the test, and needs an independent check.

### Ambushes for the thirteen
None of them was harmless, so no code was deleted. The ambushes are in two new kinds, and no other seed changed. With nothing planted, 5,000 seeds of `rare-ambush` and 2,000 of `job-ambush` passed.

| Bug | Ambush | Failures, of the seeds run |
|---|---|---|
| `range-keeps-a-denial-to-itself` | the home cannot read its spilled copy, and still tells polls that it has one | 6 of 299 |
| `failed-read-counts-as-restored`, `failed-disk-fails-its-reader-at-once` | the old one of a reader's failed disk, laid more often | 6 of 20 each |
| `holder-forgets-a-free` | the old one of a free that overtakes a search, laid more often | 3 of 300 |
| `deadline-restarted-by-search` | only the reader loses the holders, so no view shortens its wait | 4 of 300 |
| `later-calls-extend-the-deadline` | the same, and new calls keep joining | 6 of 128 |
| `owner-blamed-for-its-links-lag` | one block takes two timeouts on the owner's link | 6 of 32 |
| `throttle-waits-for-good` | pushes to a node that is full of primaries | 6 of 173 |
| `grant-revoked-under-a-reading-thread` | a node wakes to the rest of a block, and to the end of its get | 6 of 90 |
| `draining-node-counts-as-a-recorder` | just the four recorders are drained and stopped | 6 of 36 |
| `heir-waits-to-be-told` | a listing, while the heir is cut off from one holder | 6 of 126 |
| `holder-forgets-its-former-steward` | the heir's roll call overtakes the news of the steward's removal | 6 of 26 |
| `steward-counts-a-former-life` | the steward sleeps through a holder's drain and restart | 6 of 129 |

Wrong guesses:
- That polls make a range's report of a denial redundant. A poll asks whether the copy is there, and not whether it can be read.
- That the roll's check of a member's life is redundant, since the directory also recounts a node that has restarted. Only the roll voids a call that the old life never answered. Without that, a reader got a false `ObjectLost`.
- That an owner's link of 100 KiB/s would lag enough, or that a plain death would put an heir ahead of a holder. Neither failed a seed, in 300 and in 200.

With `steward-counts-a-former-life` planted, seed 607 of `jobs` left a primary of 512 bytes behind. That run parts from the sound one before any restart, so it may show a rare leak in the sound code. It was not traced.
