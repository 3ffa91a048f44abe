# The fault test's last violations

**Stands in part:** on 2027-01-05, [one failure detector](failure-detector.md) replaced the rules here about hope, handshakes and asking ahead.
A holder still says why it has no copy, and the changes to repairs and to the checks remain.

## The problem
At 1600abb the [fault test](fault-test.md) had 7 violations in 3,916 faults, a run on 20 machines had nine more, and two simulated seeds
had late errors. None had been traced. A record shows only what clients saw, so each cause below was read from the record and the code,
and then written as a test that failed before its fix. For the slow scatters, a throwaway build also logged every placement in
four rounds of `--bad-disks --seed 119`. Those rounds found three more violations.

## Causes in the system
| Seen as | Cause | Rule now | Test |
|---|---|---|---|
| `ObjectLost` with a second holder up (scarce 20); again, with the home up (bad disks 120, repeated) | A holder obeyed a free after the owner had named it, and denied having a copy. The owner was then silent, or only slow, so at the deadline its old list had to do | A holder says that the object was freed. An owner that has been silent for over half a timeout is blamed before its list is believed | `Verdicts.AHoldersWordOfAFree...`, `Verdicts.AnOwnerThatHasLongBeenSilent...`, an ambush |
| `ObjectLost` after `1.2 T` (bad disks 116) | A holder with a wiped disk said "whole", which renewed the reader's hope, then "missing", and so on ten times | A claim gives no hope. A holder says that its disk has failed, and is not asked again | `Verdicts.AHolderThatComesBackWithACopy...` |
| Scatters of up to `9.4 T` (scarce 31, bad disks 120) | A copy that its holder could not give was offered to each node in turn, at 0.6 to 1.7 s each | It is given up on at the first such answer, until the next retry | `Repair.ACopyThatItsHolderCannotGive...` |
| | The nodes after a silent candidate were probed only once it was dead, and the next was chosen before they could answer | They are probed when it misses one beat, and those that do not answer are last choices | `Repair.CandidatesThatAreSilentTogether...` |
| | A draining source that fell silent was never probed, so each candidate would have waited it out. Found by reading | Whoever may have a primary is probed when a reader searches | `Repair.ALeavingHolderThat...` |
| `ObjectFreed` after up to `1.35 T`, for gathers of nothing but objects freed long before (three on 20 machines) | A small read learns that its object is gone only when its turn comes. `ObjectLost` could be as late, against 3a | Every four ticks a gather asks the holder about one object, and about all if that one is gone. A stream that has been given nothing for that long asks about all | `Verdicts.AGatherHearsOfItsLoss...` |
| A holder was missed late (seed 145362, which no longer reaches it) | Its own reports counted as life, though it could hear nothing | Only answers count | `Repair.AHolderThatReportsBut...` |
| `OwnerDied` after `1.02 T` (20 machines) | Probably a handshake that lay in a frozen node. The thaw completed it, and its age was taken for a slow link | A handshake buys an owner two ticks at most (064336a) | `Verdicts.AHandshakeThatAThawCompletes...` |

The records do not say which of the three causes made which scatter slow. The log showed the first two in other scatters.
Waits for nodes that fail one *after* another still add up, as 6a allows, and a placement still waits behind earlier pushes to the same node.

## Options
The losers were rejected by reasoning, and not built.

| For | Option | Why not |
|---|---|---|
| the free | wait for the owner after any denial | an owner that fails just after a holder would make the error late |
| | have the owner record who is searching, and tell them too | it can fall silent between the two messages |
| | keep each freed id for a timeout | that needs a timer, and memory without bound. `Tombstones` is 48 KiB for 2,048 runs of 64 numbers, and a holder that has forgotten says "nothing" as before |
| the disk | deny all who ask, until the copy has been read back | a store with no room could never read it back, though the disk had recovered |
| the scatters | place on a second node when the first is slow | on slow links it would double the traffic |
| | fail the call after a fixed time | 6a allows an error only if too few nodes are left |
| the gathers | have every read ask that has waited long | a gather of a million would fill a slow link with questions |

## Where the checks were wrong
Each change is a commit of its own, and the fault test's have stories that must still be caught. All five let something pass that did not before.

| Commit | The old rule | Now |
|---|---|---|
| 86d097a | counted a loss from the call's start, though the wipe came later (bad disks 115: 1.80 s after it) | from the first wipe, as from any fault. Seed 116 is still caught |
| 295061d | found no cause when an adopted object was lost to a wipe 10 ms before the `adopt`, though the two share their bytes (9e) | that node's wipes of the first object count |
| 3079522 | gave a failed gather `T` for its healthy objects, though 2b lets the budget delay them without limit. Gets that succeeded took as long just then | twice as long as a get of small objects that succeeded beside it, with no fault, if that is more. In the two records it was more for 6% of the failed gathers |
| 27f9ad5 | counted the wait for `ObjectFreed` from before the free had begun (ordinary 11) | from the free |
| 974e80a | the simulator saw messages wait behind payload in a socket, but not in the node's frame. In seed 166859 they waited seven ticks, which the guarantees except | it sees both |

A review then found three of these looser than the promises, and d9ed031 tightened them: load excuses only objects that arrive, and a wipe counts only
where a copy may have been. All but the last of the runs below came before that.

Excusing a gather whenever its links were half full was measured too. It would have excused 43 to 61% of them, and was dropped.

The simulator also became stricter: it had accepted `ObjectLost` for any object whose copies a free had taken. With that and a new ambush, the planted bug
"holder forgets a free" fails seeds 473, 750 and 821. Another ambush has "failed disk fails its reader at once" fail 723, 861 and 1027.

## Wrong guesses
- **That 8e7d4ab had made the scatters slow.** It changed which error they report. The loop over candidates was older.
- **That the late `ObjectFreed` was only the checker's fault.** Six of the nine were. The other three, which the new rule at first let pass as well, showed a real gap in 3a.
- **That only `Alive` need count as an answer.** Scarce seed 1302 then had `locations` name one holder, 3 ms after a call had made two copies. The
  second had just thawed and confirmed, and seems to have been taken for dead for the probes that it had missed. A confirmation counts now.
- **That a failed disk could be reported as a missing copy.** Once such a scatter failed promptly, it raised `NodeUnreachable` for a node that was up
  (bad disks 122). It now raises `ObjectLost`, and names the disk.

## Runs
`plasmid bench faults`, with two ordinary rounds, two of `--scarce` and three of `--bad-disks` side by side, on a machine busy with other work.
Stalls are taken off every wait, so these say less about deadlines than a quiet machine would.

| Code | Seeds from | Rounds | Faults | Hosts stalled | Longest call | Violations |
|---|---|---|---|---|---|---|
| 87906a9 | 201, 1201, 2201 | 35 | 2,500 | 23% | 6.8 s | 0 |
| 27f9ad5 | 301, 1301, 2301 | 28 | 1,966 | 24% | 6.9 s | 2, both seed 1302's, above |
| aecc837 | 401, 1401, 2401 | 28 | 1,946 | 41% | 6.6 s | 0 |
| 25642de, with the tightened rules and more traffic | 501, 1501, 2501 | 7 | 509 | 38% | 4.4 s | 0 |

Seeds 100,000 to 199,999 of the simulator, at 87906a9, failed only 166859. Nothing was repeated on separate machines.
