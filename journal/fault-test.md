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
| Bytes from a cached copy, for a get begun 2.76 s after the owner's node died, on a node that had been frozen: once | open; not seen in the next 4,460 faults |

## Where the checker was wrong
Each correction has a test with a record that must still be caught.

1. It added the reader's cut to the owner's later failure and called any read stale. But a sign of life can come by way of
   a third node. It now asks whether one could have.
2. It took a node that cannot send for one that cannot hear an owner come back.
3. It added overlapping faults into one silence, though an answer got through between them. Each has its own deadline now.
   Of the 31 violations in the older record, it still caught 30.
4. It looked for leaks while a cut was still in force: `tc` had taken over 30 s, and the schedule ran past the round's end.

Twice it was loosened to follow a new line under "Not promised": old answers, and no second `T/2` of grace.

## Left
Checking 240 s of 20 hosts takes two minutes of CPU, against a few seconds for an ordinary round. Spilling, drains, scopes
and the time that a repair takes are not covered.
