# Real processes are harmed at random, and a checker written from the documents judges what clients saw

2027-01-04, and repeated after each round of changes. **Stands.** [The document](../docs/fault-test.md) has the rules.

## The problem
The simulator and the cluster tests were written with the code in view, so they share its blind spots. Neither has much of real TCP, such as its backoff, or a kernel that goes on sending for a frozen process.

## The options
None of the losing options was built, so these are reasons and not measurements.

| Chosen | Rejected | Why |
|---|---|---|
| Each host follows its own schedule of faults | A conductor that gives orders | The same code runs in a namespace and on a real machine, and faults overlap freely. Nearly every violation needed two faults close together |
| A cut is a packet filter inside the host, on the node's port | A cut at the test network's switch | Real machines have no such switch |
| The kernel's run-queue delay is subtracted from each wait | Timing a node's answers, or a fixed allowance | The first would excuse a node that blocks by its own fault. The second would have hidden the first findings, which were 0.06 to 0.39 s late |
| No grace after a heal | Time for TCP to recover | Promise 2c gives none, and the system could be made to keep it |
| Full stores and failing disks get rounds of their own | One mixed round | Eviction and lost files explain too much |
| Bits are flipped only in marked objects | Flips at random | A flip that cannot be traced to its object would excuse any `ObjectCorrupt` |
| The spill file is in `/dev/shm` | A real disk | A shared disk's stalls cannot be told from a node's |

## The decision
Someone who has not read the system lists its promises from the documents. The test records every call while nodes and workers are killed, frozen and cut off, and a checker holds the record to each promise.
Each change to the checker comes with a made-up record that it must still catch, and is reviewed by someone else.

The cost is that a busy machine weakens the test, since stalls are taken off every wait. At first, hosts were stalled for 8 to 38% of their time, and under 2% of failed objects needed a stall to explain them. On 20 separate machines that was 0.3%, and none.

These are the main checks. [The runs](runs/fault-test.md) have all of them, with every violation. [The promise check for version 1.0](runs/promise-check.md) added racks, datasets and resets. The timeout `T` is 2 s.

| Code | Faults | Violations | What came of it |
|---|---|---|---|
| The first version | 95 | 6 | Late errors, and a false `ObjectLost` |
| 9828ce7 | 2,501 | 0 | But the checker was weaker than the README |
| The checker, held to `T` itself | 407 and 471 | 8 and 55 late errors | [Answers are dated by their questions](runs/failure-handling.md) |
| ba97826 | 407 and 415 | 1 and 4 | [A repair could lose data](durability.md#revisited-a-home-is-demoted-only-on-its-own-word) |
| aca120a, with failing disks | 495 | 24 | A hang, fixed in 8e7d4ab |
| 1600abb | 3,916 | 7 | [Eight causes in the system, and five checks that were wrong](runs/fault-test.md#tracing-the-last-violations) |
| 7309ff2 to d6b3120, with [the failure detector](failure-detector.md) | 6,494 | 1 | A false `StoreFull`, since fixed |
| d6b3120, checked again independently | 2,879 | 0 | |

No run returned wrong bytes, changed a view, exceeded the budget or crashed a node.

## Wrong guesses
- **That a clean run meant that the promises held.** We had narrowed the guarantees until the test passed. Seven made-up records that broke the README's promises passed the checker of 9828ce7. Two loosenings were taken back.
- **That zero violations on a busy machine mean anything.** With hosts stalled over half of the time, 55 late errors became 0 with no fix. The report now warns of that.
- **That whoever fixes the system can also correct the checker.** Three of four such corrections were looser than the promises, and a review tightened them (d9ed031).
- **That 8e7d4ab had made scatters slow.** It changed only which error they report. The loop over candidates was older.
- **That a late `ObjectFreed` was only the checker's fault.** Six of nine were. The other three showed a real gap in 3a, and the new rule at first let them pass too.
- **That only a probe's answer need count as proof of life.** In scarce seed 1302, `locations` then named one holder, 3 ms after a call had made two copies. The second had just thawed and confirmed, and seems to have been taken for dead for the probes that it had missed.
- **That a failed disk could be reported as a missing copy.** A scatter then raised `NodeUnreachable` for a node that was up (bad disks 122). It now raises `ObjectLost`, and names the disk.
