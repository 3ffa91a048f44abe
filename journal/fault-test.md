# The fault test on real processes

The problem: the simulator and the cluster tests were written with the code in view, and real TCP (back-off, kernels that
go on sending for a frozen process) is in neither's main path. So the promises were listed again from the documents alone,
and checked against a record of what clients saw. [docs/fault-test.md](../docs/fault-test.md) has the rules.

## Choices
None of the losing options was built; these are reasons, not measurements.

- **Each host follows its own schedule**, rather than a conductor's orders. The same code then runs in a namespace and on a
  real machine, and faults overlap freely. Nearly every violation below needed two faults close together.
- **Cuts are a filter inside the host**, on the node's port alone. `Network.cut` needs a switch that real machines lack.
- **Stalls are the kernel's run-queue delay.** Timing a node's answers would have excused a node that blocks by its own
  fault, and a fixed allowance would have hidden the first findings, which were 0.06 to 0.39 s late. The cost: the shared
  machine stalled hosts for 8 to 38% of their time, and under 2% of failed objects, where counted, needed a stall to be explained.
  The run on 20 machines had 0.3% and none.
- **No grace after a heal.** It looked unfair to TCP, but it is what 2c says, and the system could be made to keep it.

## Runs
`T` is 2 s, clusters have 8 nodes, and seeds count from 1 every time. Violations are as the checker of the time gave them.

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

## What it found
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

## Where the checker was wrong
Each correction has a test with a record that must still be caught.

1. It added the reader's cut to the owner's later failure and called any read stale. But a sign of life can come by way of
   a third node. It now asks whether one could have.
2. It took a node that cannot send for one that cannot hear an owner come back.
3. It added overlapping faults into one silence, though an answer got through between them. Each has its own deadline now.
   Of the 31 violations in the older record, it still caught 30.
4. It looked for leaks while a cut was still in force: `tc` had taken over 30 s, and the schedule ran past the round's end.

Twice it was loosened to follow a new line under "Not promised": old answers, and no second `T/2` of grace.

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

The run on 20 machines was **not repeated**, as none could be had. So the last result on separate machines is still the one with
51 violations, whose fixes have been checked on one machine only. `32651b4`, on restoring spilled copies, came after this run.

### Where the rules are weaker than the README's promises
Each made-up record below passes the checker. Where a stricter rule could be written, a throwaway script held this run's records to it.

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
one worker. Besides what [the rules](../docs/fault-test.md) list, `--orphan-time`, promotion (6c) and quotas are not checked.

## Left
Checking 240 s of 20 hosts takes two minutes of CPU, against a few seconds for an ordinary round. Spilling, drains, scopes
and the time that a repair takes are not covered.

## After the last fix
`plasmid bench faults --rounds 36 --parallel 6` at e416a73, with `make test` running beside it: 2,501 faults, no violation.
