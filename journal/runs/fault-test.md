# Runs of the fault test

These belong to [the record on the fault test](../fault-test.md), and are in order. "Open" means open at the time, and [Known issues](../../README.md#known-issues) lists what is open now.

The timeout `T` is 2 s, and clusters have 8 nodes unless a section says otherwise. Rules such as 3a are the numbered [guarantees](../../docs/guarantees.md). A round is *ample* (or *ordinary*) if its stores have room,
*scarce* with `--scarce`, which fills them and flips bits, and *bad disks* with `--bad-disks`, which wipes spill files. "Scarce 20" is seed 20 of that kind. Hosts are *stalled* while they wait for a core, and that time is taken off every wait.

## The first runs
Seeds count from 1 every time. Violations are as the checker of the time gave them.

| Code | Faults | Violations |
|---|---|---|
| first version | 95 | 6: late errors, and `ObjectLost` from a scatter (and 48 objects by the checker's first mistake) |
| the same kinds unfixed | 813 | 31: those, and calls that began after a heal and failed |
| first fixes | 813 | 14: 10 after a heal, 4 by the checker's second and third mistakes |
| after-heal fixes | 1,245 | 1: late after an old answer |
| reconnection fixes | 2,501 | 4: 3 late after an old answer, 1 stale read |
| with copies, detached, `stream`, `adopt` | 2,499 | 228: 216 wrong type, 1 late after an old answer, 11 by the fourth mistake |
| the same, on 20 machines for 240 s | 716 | 51: 49 wrong type, 2 `ObjectLost` with a second copy |
| with those two fixed | 1,245 | 0 |
| `9828ce7`, [below](#the-repeat-on-9828ce7) | 2,501 | 0 |

No run had wrong bytes, a changed view, a read after a free, an exceeded budget, a push out of order, a hang or a crash.
The 20 machines were virtual, of 2 cores, joined by tunnels; their clocks were taken to agree within 50 ms.

### What they found
| Symptom | State |
|---|---|
| `OwnerDied` up to 2.9 s late when the home answered or thawed meanwhile | fixed |
| `NodeUnreachable` and `ObjectLost` up to 2.56 s late under one-way cuts | fixed |
| A scatter raised `ObjectLost` after its own node paused for under `T/2` | fixed |
| A call begun after a heal or restart failed, often within 80 ms, on an older call's account | fixed |
| A scatter with `copies=2` raised `ObjectLost` when its destination failed between the copies | fixed |
| `ObjectLost` with a healthy second copy, when the owner answered just before the deadline | fixed |
| A thaw or heal delivers an old answer, which restarts the clock: up to 2.39 s | not fixed; the guarantees now exclude it |
| The same when TCP delivers that answer well after the heal (a guess at the cause): 2.10 s, once | open; the checker flags it |
| Bytes from a cached copy, for a get begun 2.76 s after the owner's node died, on a node that had been frozen: once | open; not seen in the next 6,961 faults |

### Where the checker was wrong
Each correction has a test with a record that must still be caught.

1. It added the reader's cut to the owner's later failure and called any read stale. But a sign of life can come by way of
   a third node. It now asks whether one could have.
2. It took a node that cannot send for one that cannot hear an owner come back.
3. It added overlapping faults into one silence, though an answer got through between them. Each has its own deadline now.
   Of the 31 violations in the older record, it still caught 30.
4. It looked for leaks while a cut was still in force: `tc` had taken over 30 s, and the schedule ran past the round's end.

Twice the checker was loosened to follow a new exception in the guarantees: for old answers, and for a second holder's `T/2` of grace. Both were [taken back](#holding-it-to-the-timeout-itself).

## The repeat on 9828ce7
After the later fixes, someone who wrote neither the system nor the checker ran this once, with the test unchanged:

    sudo .venv/bin/plasmid bench faults --rounds 36 --parallel 6

**No violations** in 479 s: 2,501 faults, all during a get, 1,017,664 calls and 1,492,489 objects. The faults were 331 kills and
576 freezes of nodes, 386 kills and 358 freezes of workers, and 850 cuts, 492 of them one-way. Hosts were stalled for 224 of
21,312 s (1.1%), and 12 of 812,413 failed objects took a stall to explain. Every node could be judged for leaks.

| Promise | Exercised | Longest wait, s |
|---|---|---|
| 1a right bytes | 1,929,702 | |
| 1d a view outlasts a free or a death | 261,100 | |
| 2b an error has a cause | 812,413 | |
| 2b a short fault is ridden out | 45,292 | |
| 2b another copy serves | 4,744 | |
| 2c success after a heal | 28,548 | |
| 3 every call ends | 1,017,664 | 6.64 |
| 3a `OwnerDied` in time | 43,449 | 1.95 |
| 3a `ObjectLost` in time | 1,634 | 1.77 |
| 3b no read after the owner went | 122,975 | |
| 3b no read after a free | 175,723 | |
| 3c a missing destination | 5,995 | 1.84 |
| 3c the caller's own node | 17,867 | 1.70 |
| 4a the budget | 103,226 | |
| 4c nothing leaks | 288 | |
| 5a order | 98,953 | |
| 5a a finished push is there | 12,264 | |
| 6a two copies are two | 58,802 | |
| 6b one of two may go | 3,236 | |
| 7a detached | 348 | |
| no crash | 2,501 | |

The run on 20 machines was **not repeated**, as none could be had. So the fixes for its
51 violations were checked on one machine only, until [a1656d4](#on-20-machines-at-a1656d4). `32651b4`, on restoring spilled copies, came after this run.

### Where the rules were weaker than the README's promises
Each made-up record below passed the checker of that time. Where a stricter rule could be written, a throwaway script held this run's records to it.

| A made-up record that passes | In this run |
|---|---|
| `ObjectLost` with no fault at all, for `copies=2`, if no `locations` has named a holder | 0 of 141 such errors lacked two known holders |
| `ObjectLost` after 9 s, for `copies=2`: only `5 T` applies | 37 single gets, the longest 1.79 s |
| `ObjectLost` though the two holders died 20 s apart: no repair is demanded | none with over `2 T` between the losses |
| `ObjectLost` after 9 s, if the owner paused for 0.1 s during the call | **1 get over `T`**, below |
| `OwnerDied` 8 s after the owner came back, if the call began 10 ms before that | no single get failed over `T/2` after the heal |
| `ObjectLost` though the second holder paused for only 0.1 s (excluded by the guarantees) | 0 of 12,604 needed that excuse |
| A gather that reports a dead owner after 9 s, if it also has a healthy object | no stricter rule tried; the longest failed gather took 3.78 s |

The deadline also starts again after an old answer. Without that, **3 more gets were over `T`**. The guarantees exclude all four,
but the README's "within `--timeout`" does not:

| Seed | Error | After | Faults |
|---|---|---|---|
| 11 | `OwnerDied` | 2.40 s | the reader was cut off, and the owner's node froze before the heal |
| 31 | `OwnerDied`, twice | 2.83 and 2.74 s | the owner was frozen, and the reader's node could not send from before the thaw |
| 25 | `ObjectLost` | 2.06 s | the home was killed, and the owner was frozen for the last 0.85 s |

Of the README's five promises, equal shares are not checked at all, and the budget only by the node's own counter, with seven
senders at most. No bits are flipped, so the checksum never has to catch anything. Order is checked only within two calls of
one worker. Besides what [the rules](../../docs/fault-test.md) list, `--orphan-time`, promotion (6c) and quotas are not checked.

## At e416a73
`plasmid bench faults --rounds 36 --parallel 6` at e416a73, with `make test` running beside it: 2,501 faults, no violation.

## Holding it to the timeout itself
The guarantees had been narrowed until the test passed. So the promises were listed once more, by someone who had neither
read the system nor written the checker, and the rule became: an error within `T` of the failure, or of the call's start.

| The made-up record | Now caught because | Its test in `test_fault_checker.py` |
|---|---|---|
| lost with two copies and no fault | as many nodes must be gone as there were copies | `lost_with_two_copies_and_no_fault` |
| two copies lost, reported after 9 s | an error must come within `T` of the last failure's start | `a_late_report_of_the_loss_of_two_copies` |
| holders died 20 s apart | a loss that there was `4 T` to repair does not count | `lost_although_there_was_time_for_a_repair` |
| late, with a pause of the owner | the owner's and the holders' deadlines both apply | `a_late_report_of_a_loss_while_the_owner_pauses` |
| 8 s after the owner came back | as the second | `a_report_long_after_the_owner_came_back` |
| the second holder paused for 0.1 s | every holder has `T/2` | `lost_to_a_short_fault_of_the_second_holder` |
| a gather with a healthy object | that object has `T` after its own last fault | `a_late_report_in_a_gather_with_a_healthy_object` |

The last rule and the `4 T` are a test's numbers for "eventually". They suit this load, and are not promises. An eighth gap turned
up: any other reader that had asked for a lost object counted as a possible holder for good, and switched its deadline off.

The earlier loosenings, reviewed:

| Commit | Verdict |
|---|---|
| `729fb4a`, `4ee656d`: a new deadline after an old answer | Taken back. Each fault has `T` from its own start. Two faults with an answer between them are still not added up: no node could tell that from a heal |
| `e294249`: no grace for a second holder | Taken back |
| `729fb4a`: a node that cannot send still hears | Kept: it is true |
| `4bfb755`: leaks are looked for after the last fault | Kept: nodes that could not be judged are counted |

### Scarce rounds
Full stores make eviction an explanation for much, so they got rounds of their own, and the ample ones kept their schedules.
Bits are flipped only in objects that carry a mark: a flip at random could not be traced to its object, and would have
excused any `ObjectCorrupt`. The spill file is in `/dev/shm`, since a shared disk's stalls cannot be told from a node's. Neither
alternative was built.

To see that the new rules bite on real traffic, one true record (seed 4, 6 violations, all of deadlines) was falsified:

| Falsified so that | New violations |
|---|---|
| no bits were flipped | 81 errors without a cause, 12 of wrong bytes |
| every get had `verify=True` | 6 |
| every flip was in the spill file | 12 |
| every kill followed a drain | 2 |
| every scatter had `copies=2` | 125 |
| objects were twice as large; half as large | 407 over the quota; 25 refused under it |

### Runs
`plasmid bench faults --rounds 6 --parallel 3`, with and without `--scarce`, both at once, on a machine busy with other work.

| Stores | Faults | Hosts stalled | Violations |
|---|---|---|---|
| ample, the old checker and load | 407 | 2% | 0 |
| ample | 407 | 13% | 8 late errors, and 1 by the mistake on repairs below |
| scarce | 471 | 12% | 55 late errors, and 3 long calls by the mistakes below |
| ample, mistakes fixed | 407 | 53% | 0 |
| scarce, mistakes fixed | 410 | 52% | 7 late errors |
| ample again | 406 | 55% | 0 |
| scarce again | 407 | 54% | 0 |

No deadline was fixed between these. **The zeros come from the stalls**, which are taken off every wait; the report now warns of
that. No run had wrong bytes, a lost object, an error without a cause, a leak or a crash, with 10,095 bits flipped and 205 nodes
drained and killed.

On `abe72ad`, which dates every proof of life by its question, the same commands gave 0 violations in 407 faults with ample stores,
and 6 late errors (4 scatters, 2 gets) in 409 with scarce ones. Hosts were stalled 58% and 56% of the time, so that clears nothing.

| Found, with `T` = 2 s | Error after |
|---|---|
| The last holder goes, and the owner a little later: the get waits `T` for the owner anew | 2.25 to 2.66 s |
| A get or scatter that waits for room does not hear of a death or a free | up to 4.1 s; 48 of the 55 had calls waiting for room on their node |
| `verify=True` on a damaged copy, with the owner's node dead: once | 2.96 s |
| A stream in a tight store, with the owner's node dead: once | 2.84 s |
| `ObjectFreed`, for a get begun just before the owner's cut healed: once, in a trial round of 30 s | 2.37 s |

The test's own mistakes, each fixed after its first run:

1. It demanded a repair while the only holder, on the owner's node, was cut off from all the others.
2. It gave a stream larger than the store `5 T` in all, though it meets one fault after another. Each step has that now.
3. Workers kept their views when the traffic ended, and a 5 MB get found no room between 3 MiB of them. It was still waiting
   11 s after its object was freed, which is the second finding again.
4. Drains were given no time in the schedule, so it overran, and 7 of 48 nodes could not be judged for leaks.

Left: [what the rules do not check](../../docs/fault-test.md). Checking 240 s of 20
hosts took two minutes of CPU with the old rules, against a few seconds for an ordinary round.

## On 20 machines, at a1656d4
Virtual machines of 2 cores, joined by tunnels, with links capped at 200 Mbit/s. Their clocks agreed within 18 ms, and the checker
allowed its default of 50. Each kind ran once, with seed 1 and the test unchanged. On every host, and then on all the records together:

    plasmid bench faults --hosts $HOSTS --rank $RANK --start $START --secret-file secret --records records --seconds 240
    plasmid bench faults --check all-records

The scarce round had `--scarce --seconds 180` instead. **Both failed: five errors came late.**

| Stores | Faults | Calls | Objects | Hosts stalled | Violations |
|---|---|---|---|---|---|
| ample | 716 | 454,735 | 403,735 | 4 of 5,080 s | **3** |
| scarce | 548, and 5,305 flipped bits | 320,997 | 351,061 | 2 of 3,880 s | **2** |

Neither had wrong bytes, an error without a cause, a read after a free, an exceeded budget, a leak, a hang or a crash. The ample
round is as long as the one that had 51 violations, and has as many faults; none of those kinds came back. With so few stalls, next to
nothing was excused.

| Stores | Rule | Waited, with `T` = 2 s | What happened |
|---|---|---|---|
| ample | 3a | 2.28 s | The home was dead when the get began, and the owner's node froze 0.7 s into it: `OwnerDied` |
| ample | 3a | 2.79 s | The home was cut off throughout, the owner's node could not receive for the first 1.4 s, and then the reader was cut off: `OwnerDied` |
| ample | 3d | 2.10 s | A gather of four began 0.18 s after its own node thawed, and had no fault during it: `ObjectFreed` |
| scarce | 3a | 2.37 s | A gather of three with flipped bits, whose home had been drained and killed. Its own node was frozen for the first 1.3 s, and then the owner's was killed: `OwnerDied` and `ObjectCorrupt` |
| scarce | 3a | 2.66 s | A gather of three with flipped bits and a dead home. From 0.5 s into it the reader could not receive: `OwnerDied` and `ObjectCorrupt` |

The waits are the checker's, counted from the failure. Four of the five had overlapping faults. **No cause was looked for, and none is fixed.**
Checking took 108 and 83 s.

## On 20 machines again, at aca120a
The same commands on the same kind of machines, with `--seconds 240` for both kinds. Each ran once, at the same time on 20 machines of its own,
with seed 1 and the test and checker as they were at that commit. **The ample round failed: nine errors came late.**

| Stores | Faults | Calls | Objects | Hosts stalled | Violations |
|---|---|---|---|---|---|
| ample | 716 | 500,259 | 449,663 | 6 of 5,080 s | **9** |
| scarce | 749, and 7,048 flipped bits | 478,085 | 509,980 | 6 of 5,080 s | 0 |

Neither had wrong bytes, an error without a cause, a read after a free, an exceeded budget, a leak, a hang or a crash. Errors late by rule 3a fell
from four to one; those by rule 3d rose from one to eight.

| Rule | Waited, with `T` = 2 s | What happened |
|---|---|---|
| 3a | 2.04 s | The owner's node was frozen when the get began, and the reader could not send from 0.5 s before it thawed: `OwnerDied` |
| 3d | 2.28 s | A gather of 16, with no fault of its own worker or of any node that it needed: `ObjectFreed` |
| 3d, seven times | 2.06 to 2.69 s | Gathers of 4 to 145 on five hosts, all begun between 239.0 and 240.3 s, as the last faults ended: `ObjectFreed` |

**None is traced or fixed.** The rounds were not repeated on separate machines after the fixes that followed aca120a.

## With more traffic, at a1656d4 and 7806a3f
The promises were listed once more from the documents, by someone who had not read the system. It had gained paths that the traffic
did not reach, so 84a14a0 added runs of small single puts that every host reads at once, files among the broadcasts, and nodes with
`--threads 3`. No rule changed. In ample seed 1, 519 of 2,856 samples of `stats` showed an allotment and 1,727 a file; in scarce seed 1,
1 and 1,242 of 3,584. Nothing shows whether a reader was ever referred to another.

Each row is `plasmid bench faults`, with `--scarce` where it says so. The two kinds ran side by side, on 20 cores but for the trial.

| Code | Stores | Options | Faults | Hosts stalled | Violations |
|---|---|---|---|---|---|
| 84a14a0, a trial | ample | `--seed 101 --rounds 3 --parallel 3` | 200 | 41% | 0 |
| | scarce | the same | 209 | 38% | 0 |
| a1656d4 | ample | `--rounds 24 --parallel 3`, then `--seed 25 --rounds 12` | 2,501 | 2.1% | 0 |
| | scarce | the same | 2,583 | 1.9% | **10** |
| 7806a3f | ample | `--rounds 10 --parallel 2` | 682 | 5.1% | **2** |
| | scarce | `--rounds 25 --parallel 5` | 1,797 | 5.0% | **3** |

None had wrong bytes, a changed view, a read after a free, an exceeded budget or quota, a push out of order, a leak, a hang or a crash.
All violations were gets. Their causes are read from the records, not traced.

| Scarce seed, at a1656d4 | What happened, with `T` = 2 s | State |
|---|---|---|
| 3 (twice), 21 | `ObjectLost`, not `ObjectCorrupt`, when the only copy was damaged in the spill file | fixed by 7806a3f |
| 18 | `ObjectLost`, not `ObjectFreed`, when the owner freed the object during its own get | fixed by 7806a3f |
| 4 | `OwnerDied` after 2.20 s: with the owner cut off, a bit flipped in the local copy during a `verify` that waited for room | open |
| 4 | `OwnerDied` 2.43 s after the reader was cut off; the owner's node thawed during that cut. Two copies | open |
| 6 | A gather with damaged copies still waited 2.06 s into the owner's silence, with the home frozen too | open |
| 24 | `ObjectLost` after 2.42 s, for two copies; the reader was cut off for the first 1.2 s | open; like the exception for an owner that is away |
| 14 | `ObjectLost` after 2.60 s with the home frozen. But half of that gather gave bytes, and the error names another holder | probably the checker |
| 35 | `ObjectLost` though the home had only short faults. The error names another holder, which was cut off | undecided |

The last two are objects with one copy that turned up on a node which had never asked for them, after the home or the owner's node had been
frozen. So a repair had moved them, and the checker expects that only with `copies=2` or a drain. In seed 35 the error is false if the home
still had its copy, and the record cannot tell. The rule was left as it is.

After the fix no error was of those wrong types; but there had been only four in 2,583 faults. **These are open:**

| Seed, at 7806a3f | What happened |
|---|---|
| scarce 5 | `OwnerDied` 2.44 s after the reader was cut off, in a `verify` whose local copy was damaged during the call. That is the commonest pattern of late errors: the second fetch seems to get a new clock |
| scarce 22, twice | `ObjectCorrupt` for objects with one copy, whose homes were up and had no bit flipped. The flips were on a node that had never asked for them, and the owner's node had been frozen for 3.4 s. Undecided, as 35 was. The message blames the home |
| ample 8, twice | Rule 3d: gets ended with `ObjectFreed` 2.25 and 2.70 s after their last fault. Calls that succeeded took up to 4 s just then, and one of the frees began 30 ms before its error. So these were probably slow, which 2b allows, and not late |

Seeds 35 and 22 suggest that an owner which thaws takes sound holders for dead, and moves their primaries. If so, the errors are true, but
the home's good copy was given up for no fault of its own. Asking for the `locations` of such objects would tell.

## At ba97826
At ba97826, `plasmid bench faults --rounds 6 --parallel 2` and the same with `--scarce` ran side by side on ten cores, beside `make test`.

| Mode | Faults | Violations |
|---|---|---|
| ordinary | 407 | 1: an `ObjectFreed` after 2.3 s (3d), in seed 6 |
| `--scarce` | 415 | 4: two `OwnerDied` after 2.07 s (3a), in seed 4; two errors without a fault of their type behind them (2b), the first an `ObjectLost` in seed 2 |

None is traced. In both 2b cases the object had one copy, no bit was flipped at its home, and one was flipped on another node. Our guess: an
owner that took the home for dead promoted that cached copy, and the home then evicted the good one. If so, promotion can lose data.

## With failing disks, at aca120a, 8e7d4ab and 1600abb
The promises were listed again from the documents, by someone who had not read the system. Three that had changed were not held, and one path was not reached:

| Gap | Now | Commit |
|---|---|---|
| 2a: in scarce rounds, a home that had been silent was excused for losing its copy | It is not, and homes are asked whether they still have their objects | 0c82953 |
| 6c: a flip on any node excused `ObjectCorrupt` after a drain | Not one in cache, from before the home had trouble | 0c82953 |
| 9g: no disk ever failed | `--bad-disks` wipes spill files. That excuses much, so the other rounds have none of it | 5c589c8 |
| No reader ever gave up in mid-transfer | A quarter of a broadcast's readers first try with a short `timeout` | 1589694 |

A `verify` of a damaged copy during a fault (3a) was reached already. A trial of these changes had 447 faults and no violation, with hosts stalled 26% of the time.

Each row is `plasmid bench faults` with those options. The three kinds ran side by side, on 16 cores of their own. Where fewer rounds are
counted than were asked for, the run was stopped: the first because it stalled too much, the others for a newer commit. Rounds under way were then not judged.

| Code | Options | Rounds | Faults | Hosts stalled | Violations |
|---|---|---|---|---|---|
| aca120a | `--rounds 16 --parallel 2` | 8 | 549 | 6 to 45% in those sampled | 0 |
| | `--scarce --rounds 32 --parallel 4` | 16 | 1,129 | | **1** |
| | `--bad-disks --seed 101 --rounds 8` | 4 | 286 | | 0 |
| | `--seed 21 --rounds 7` | 7 | 480 | 9%, mostly in the first round | 0 |
| | `--scarce --seed 21 --rounds 14 --parallel 2` | 14 | 1,015 | 9% | **1** |
| | `--bad-disks --seed 111 --rounds 7` | 7 | 495 | 9% | **24** |
| | two more of each kind, from seeds 28, 35 and 121 | 6 | 415 | not measured | 0 |
| 8e7d4ab | `--rounds 8` | 5 | 342 | 8 to 10% in those sampled | 0 |
| | `--scarce --seed 15 --rounds 16 --parallel 2` | 9 | 677 | | 0 |
| | `--bad-disks --seed 101 --rounds 16 --parallel 2` | 10 | 698 | | 0 |
| 1600abb | `--rounds 11` | 11 | 750 | 3.3% | **1** |
| | `--scarce --seed 15 --rounds 22 --parallel 2` | 22 | 1,613 | 3.1% | **2** |
| | `--bad-disks --seed 101 --rounds 22 --parallel 2` | 22 | 1,553 | 3.4% | **4** |

No run had wrong bytes, a changed view, a home that gave up its primary, a read after a free, an exceeded budget or quota, a push out of order, a leak or
a crash. The 3,916 faults at 1600abb came with 3,360,261 calls, 34,520 flipped bits and 367 wiped files; a home was asked 94,004 times after a silence.
Without wipes, the longest wait under rule 3a was 1.81 s, with `T` = 2 s.

| Seed, at aca120a | What happened | State |
|---|---|---|
| bad disks 112 | **A hang.** The only copy of a 3.5 MB broadcast was wiped in mid-transfer. Gets on all eight nodes, and two scatters from the owner's, waited 13 to 15 s, until the round ended. Each counts twice | fixed in 8e7d4ab; not seen in 32 rounds of that kind since, but seen in only one of 13 before |
| bad disks 112 (three times), 116 | `ObjectLost` 2.0 to 3.5 s after the home's file was wiped, or the get began | 8e7d4ab asks a failed disk less often; but see below |
| scarce 15, 29 | A scatter with `copies=2` whose own node was cut off raised `StoreFull`, naming a node that had only declined | fixed in 8e7d4ab |

**These are open.** Their causes are read from the records, not traced.

| Seed, at 1600abb | Rule | What happened |
|---|---|---|
| scarce 20 | 2b | `ObjectLost` for two copies, though only the home was frozen. The owner began to free the object and froze 0.1 s into the get, so the error should have been `OwnerDied` or `ObjectFreed` |
| scarce 31, bad disks 120 (twice) | 3 | Scatters with `copies=2` took 11.3, 11.4 and 18.7 s, where the test allows `5 T`. All ended by themselves, with 9 of 12 objects saved. Most other nodes were cut off, frozen or draining in turn, and 6a allows `T` for each silent one. No call was that slow for this reason at aca120a |
| bad disks 116 | 3a | `ObjectLost` after 2.43 s. The home, which was the owner's node, had its file wiped and was then frozen for the first 1.2 s of the get. It was wiped again 0.6 s before the error |
| bad disks 115 | 3a | `ObjectLost` after 2.10 s, with the owner frozen for the first 1.3 s. The wipe came only 1.80 s before the error, and the rule does not count from a wipe, so this is probably the checker's mistake. The rule was left as it is |
| ample 11 | 3d | A gather of 165 ended with `ObjectFreed` after 2.10 s, with no fault during it. Probably slow, not late |

The rule for two copies is still weak in scarce rounds: any second node that was gone or damaged excuses an error, since the record seldom shows which node had the second copy.

These, and the nine on 20 machines, are traced in the next section.

## Tracing the last violations
At 1600abb the test had 7 violations in 3,916 faults, the run on 20 machines had nine more, and two simulated seeds had late errors. A record shows only what clients saw, so we read each cause from the record and the code, and wrote a test that failed before its fix.
For the slow scatters, a throwaway build also logged every placement in four rounds of `--bad-disks --seed 119`, which found three more violations.

[The failure detector](../failure-detector.md) has since replaced the rules here about deadlines, handshakes and asking ahead. A holder still says why it has no copy, and the changes to repairs and to the checks remain.

### Causes in the system
| Seen as | Cause | Rule now | Test |
|---|---|---|---|
| `ObjectLost` with a second holder up (scarce 20); again, with the home up (bad disks 120, repeated) | A holder obeyed a free after the owner had named it, and denied having a copy. The owner was then silent, or only slow, so at the deadline its old list had to do | A holder says that the object was freed. An owner that has been silent for over half a timeout is blamed before its list is believed | `Verdicts.AHoldersWordOfAFree...`, `Verdicts.AnOwnerThatHasLongBeenSilent...`, an ambush |
| `ObjectLost` after `1.2 T` (bad disks 116) | A holder with a wiped disk said "whole", which extended the reader's deadline, then "missing", and so on ten times | A claim extends nothing. A holder says that its disk has failed, and is not asked again | `Verdicts.AHolderThatComesBackWithACopy...` |
| Scatters of up to `9.4 T` (scarce 31, bad disks 120) | A copy that its holder could not give was offered to each node in turn, at 0.6 to 1.7 s each | It is given up on at the first such answer, until the next retry | `Repair.ACopyThatItsHolderCannotGive...` |
| | The nodes after a silent candidate were probed only once it was dead, and the next was chosen before they could answer | They are probed when it misses one beat, and those that do not answer are last choices | `Repair.CandidatesThatAreSilentTogether...` |
| | A draining source that fell silent was never probed, so each candidate would have waited it out. Found by reading | Whoever may have a primary is probed when a reader searches | `Repair.ALeavingHolderThat...` |
| `ObjectFreed` after up to `1.35 T`, for gathers of nothing but objects freed long before (three on 20 machines) | A small read learns that its object is gone only when its turn comes. `ObjectLost` could be as late, against 3a | Every four ticks a gather asks the holder about one object, and about all if that one is gone. A stream that has been given nothing for that long asks about all | `Verdicts.AGatherHearsOfItsLoss...` |
| A holder was missed late (seed 145362, which no longer reaches it) | Its own reports counted as life, though it could hear nothing | Only answers count | `Repair.AHolderThatReportsBut...` |
| `OwnerDied` after `1.02 T` (20 machines) | Probably a handshake that lay in a frozen node. The thaw completed it, and its age was taken for a slow link | A handshake buys an owner two ticks at most (064336a) | `Verdicts.AHandshakeThatAThawCompletes...` |

The records do not say which of the three causes made which scatter slow. The log showed the first two in other scatters.
Waits for nodes that fail one *after* another still add up, as 6a allows, and a placement still waits behind earlier pushes to the same node.

These options were rejected by reasoning:

| For | Option | Why not |
|---|---|---|
| the free | wait for the owner after any denial | an owner that fails just after a holder would make the error late |
| | have the owner record who is searching, and tell them too | it can fall silent between the two messages |
| | keep each freed id for a timeout | that needs a timer, and memory without bound. `Tombstones` is 48 KiB for 2,048 runs of 64 numbers, and a holder that has forgotten says "nothing" as before |
| the disk | deny all who ask, until the copy has been read back | a store with no room could never read it back, though the disk had recovered |
| the scatters | place on a second node when the first is slow | on slow links it would double the traffic |
| | fail the call after a fixed time | 6a allows an error only if too few nodes are left |
| the gathers | have every read ask that has waited long | a gather of a million would fill a slow link with questions |

### Where the checks were wrong
Each change is a commit of its own, and each of the fault test's has a made-up record that must still be caught. All five let something pass that did not before.

| Commit | The old rule | The new rule |
|---|---|---|
| 86d097a | counted a loss from the call's start, though the wipe came later (bad disks 115: 1.80 s after it) | from the first wipe, as from any fault. Seed 116 is still caught |
| 295061d | found no cause when an adopted object was lost to a wipe 10 ms before the `adopt`, though the two share their bytes (9e) | that node's wipes of the first object count |
| 3079522 | gave a failed gather `T` for its healthy objects, though 2b lets the budget delay them without limit. Gets that succeeded took as long just then | twice as long as a get of small objects that succeeded beside it, with no fault, if that is more. In the two records it was more for 6% of the failed gathers |
| 27f9ad5 | counted the wait for `ObjectFreed` from before the free had begun (ordinary 11) | from the free |
| 974e80a | the simulator saw messages wait behind payload in a socket, but not in the node's frame. In seed 166859 they waited seven ticks, which the guarantees except | it sees both |

A review then found three of these looser than the promises, and d9ed031 tightened them: load excuses only objects that arrive, and a wipe counts only
where a copy may have been. All but the last of the runs below came before that.

Excusing a gather whenever its links were half full was measured too. It would have excused 43 to 61% of them, and was dropped.

### Runs
`plasmid bench faults`, with two ordinary rounds, two of `--scarce` and three of `--bad-disks` side by side, on a machine busy with other work.
Stalls are taken off every wait, so these say less about deadlines than a quiet machine would.

| Code | Seeds from | Rounds | Faults | Hosts stalled | Longest call | Violations |
|---|---|---|---|---|---|---|
| 87906a9 | 201, 1201, 2201 | 35 | 2,500 | 23% | 6.8 s | 0 |
| 27f9ad5 | 301, 1301, 2301 | 28 | 1,966 | 24% | 6.9 s | 2, both in [scarce seed 1302](../fault-test.md#wrong-guesses) |
| aecc837 | 401, 1401, 2401 | 28 | 1,946 | 41% | 6.6 s | 0 |
| 25642de, with the tightened rules and more traffic | 501, 1501, 2501 | 7 | 509 | 38% | 4.4 s | 0 |

Seeds 100,000 to 199,999 of the simulator, at 87906a9, failed only 166859. Nothing was repeated on separate machines.

## The check of the faster system, at a260f87 and 07c867d
The promises were listed again from the documents, by someone who had not read the system.

### New traffic
The old traffic had at most 32 puts in a run and 16 objects in a scatter. So 1501a91 added a thread that makes runs of 400 single puts and gets, and
scatters 800 objects to all hosts. No limit, seed or schedule changed. The excuse for `StoreFull` became stricter, since 4 KiB of rounding for each tiny object would have covered anything.

Seen from outside, through `/proc`: a worker had its [allotment](../small-calls.md) mapped in about 1% of samples, and 130 of 192 workers had passed messages through a hatch.
Nodes with `--threads 3` started two more threads, which we take for the sending ones. **The other nodes were never seen to.**
At 07c867d there were 10,929 such runs and 10,907 such scatters. A fault of the caller or its node began during 76 and 1,571 of them.

### The checker's changes, reviewed
They were made by someone who also [fixed the system](#tracing-the-last-violations). Each made-up record below passed the changed rule, and is caught since d9ed031.

| Commit | Was the old rule wrong? | Was the new one as strict as the promise? |
|---|---|---|
| 86d097a | Yes: 3a counts from the loss | No. A wipe on a node that had only been refused the object restarted the clock, so an `ObjectLost` after `1.9 T` passed |
| 295061d | Yes: an adopted object shares the first one's bytes (9e) | No. A wipe from before the node had asked for the first object excused the loss of the adopted one |
| 3079522 | For objects that arrive, yes: 2b gives them no deadline | No. Load also excused a late `ObjectLost` of a large object, against 3a, and a late `ObjectFreed` in a get of nothing else. The factor of two is a test's number, not a promise |
| 27f9ad5 | Yes: nothing can be reported before it happens | Yes. It counts from the start of the first free |

With `copies=2` a first wipe on any node still restarts the clock, as any node's fault does, since the record seldom shows where the second copy is.
The ordinary and `--bad-disks` records of the first run below were also held to the deadlines and wipe rules of 906410b, and gave the same two violations.

### Runs
Each row is `plasmid bench faults` with those options, run once. The machine had other work throughout. Stalls are taken off every wait, so the
first three rows say little about deadlines. The next three ran side by side.

| Code | Options | Faults | Calls | Hosts stalled | Violations |
|---|---|---|---|---|---|
| a260f87 | `--rounds 36 --parallel 12` | 2,496 | 1,519,786 | 44% | **1** |
| | `--rounds 18 --parallel 12 --scarce` | 1,282 | 1,009,115 | 25% | 0 |
| | `--rounds 12 --parallel 12 --bad-disks` | 840 | 592,029 | 39% | **1** |
| | `--seed 37 --rounds 8 --parallel 2` | 542 | 517,891 | 7% | **2** |
| | `--seed 37 --rounds 8 --parallel 2 --scarce` | 586 | 473,560 | 7% | 0 |
| | `--seed 101 --rounds 8 --parallel 2 --bad-disks` | 570 | 471,486 | 7% | 0 |
| 07c867d | `--rounds 36 --parallel 10` | 2,501 | 2,288,788 | 12% | **1** |
| | `--rounds 18 --parallel 10 --scarce` | 1,281 | 1,076,151 | 13% | 0 |
| | `--rounds 12 --parallel 10 --bad-disks` | 834 | 707,558 | 10% | 0 |

No run had wrong bytes, a changed view, an error without a cause, a read after a free, an exceeded budget or quota, a push out of order, a leak, a hang or a crash.
Five nodes of the first row had too little calm to be judged for leaks. At 07c867d, 14.5 million objects were read and checked, 23,091 bits were flipped and 198
files wiped. With `T` = 2 s, the longest wait under 3a or 3c was 1.72 s, and the longest call took 8.14 s.

| Code, seed | Rule | What happened | State |
|---|---|---|---|
| a260f87, ample 30 | 3a | `OwnerDied` after 2.40 s, or 2.12 less stalls. The owner was dead and the reader could not send. The owner's node froze 62 ms after that healed, and the error came only with its thaw | 8567668 is meant to fix it. Not seen since, but it was seen only once |
| a260f87, ample 40 | 3a | The only holder was dead, but for 45 ms in which it restarted empty and froze. The owner's node froze 0.86 s after the reader's thawed. `OwnerDied` came 2.40 s after that thaw, or 2.12 less stalls | not traced, and that seed was not run on 07c867d. It may be the same cause |
| a260f87, bad disks 2 | 6a | Just after a scatter with `copies=2`, `locations` left out the home of one of its four objects. The home had been cut off for 0.69 s before the call, and was badly stalled. The object was still read after the other holder was killed | open. It looks like [seed 1302](../fault-test.md#wrong-guesses) again |
| a260f87, ample 44 | 3d | A gather of 74 objects and 8 MB, three of them freed, took 2.39 s with no fault, beside 17 MB of broadcasts | open; probably slow, which 2b allows |
| 07c867d, ample 30 | 3d | A gather of 108, some of them gone before it began, took 2.15 s with no fault, beside seven other gathers and a broadcast | the same |

One more of that last kind, after 2.005 s, came up in three rounds at 6b074dc.

### Promises that nothing here checks
Besides [the list](../../bench/plasmid_bench/faults/README.md#what-is-not-checked) that there was:
- **3c for a scatter to several nodes.** A call is late only if it is late for each destination, so one healthy node switches the rule off. A throwaway script
  counted from the last fault of any destination instead. In the two runs of 66 rounds, 25 of 30,302 such scatters raised `NodeUnreachable` later than `T`, the latest after `1.34 T`.
  All but two were in scarce rounds. The record cannot tell whether they waited for the failed node, or for a healthy one that was slow or full.
- In scarce rounds, `ObjectCorrupt` and `ObjectFreed` have no deadline but `5 T`, and nor has a large object that a wipe has lost.
- 3e, 9c, the limit in 9h, 9i, the `1.5 T` of 6b, and how far a stream runs ahead (9b).
- Anything that takes a crowd: there are eight nodes, and no object is over 8 MB.

A second reader went through that check's own changes to the rules (1501a91, d9ed031). Each only narrows an excuse.

## The check of the new failure detector
2027-01-05. Someone who had not written the code recorded and judged 6,494 faults at 7309ff2, ee54be6 and d6b3120, with `plasmid bench faults` and with workloads of their own for lists,
datasets and partial partitions. About 1,000 of those faults were in encrypted clusters. The one violation was [a false `StoreFull`](bugs-found.md#a-datasets-put-raised-storefull-on-empty-nodes), which is fixed.
The longest call took `4.5 T`. Three gets took `1.5 T` to `1.6 T` although their home, owner and reader were sound, and were not traced.

At d6b3120, `simulate --seeds 200000` fails only at seed 34261.
A second independent check of that commit found no new violation in 2,879 faults. On an overloaded machine its slowest `ObjectLost` took 1.99 s of the 2 s allowed, and its longest call `4.6 T`. Neither was traced.
