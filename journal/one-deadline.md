# One deadline for each waiter

**No longer stands:** on 2027-01-05, [one failure detector](failure-detector.md) and a deadline that is worked out from it replaced each waiter's hope.

## The problem
100,000 simulated seeds had 10 late errors, and the next 100,000 had 8. The fault test had about one in a thousand faults. Earlier
fixes had each mended one seed, and two of them had made others late. This time all 18 seeds, and the records of seven real calls, were read first.

| Cause | Seeds | Real calls |
|---|---|---|
| A holder that was named late got 12 ticks of its own. Repairs name new ones for as long as an object is lost | 51722, 64321, 104812, 134367, 144311, 189474, 191034; probably 62725, 64924, 79116 | |
| A stream searched anew each time that it named a lost object | 40239, 69385, 99429, 175569, 191493 | |
| A get with `verify` found damage, and its second fetch had a new clock | | 3 |
| Holders' word stood in for an owner that the reader had asked in vain | 79598, 138708 | |
| An owner was excused for its node's lag, most of which was a pause | 75098 | |
| Two bursts of old answers, far apart, were taken for a slow link (a guess, which the simulator later bore out) | | 1 |
| The owner was away when the holders had to be named | | 1 |
| `ObjectFreed` came after over `T` of waiting, with no fault | | 2 |

## The rule
A `Search` had its own age, each lead a head start, and a fetch another. Those are gone. A waiter has one time, its *hope*: when its call
began, or when a whole copy was last known to be there. Every verdict is reached for one waiter, from that.

- A lead can put off the deadline only if the owner may have known of it when hope was lost. Later ones are asked, and have what is left.
- A read that waits for room joins the fetch that is running, without keeping it alive. Fetch and scout hand their waiters to each other.
- A holder says itself that its copy was damaged, until the owner knows. So a denial needs one more question to the owner, and no timer.
- `Verify` keeps one clock for all the gets of a call. The client's list of dead owners went, and it now tries eight times, not twice.
- A read from the spill file watches its owner meanwhile.

These were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| fail at 17 ticks whatever was named when | an owner that is away for 9 ticks, and a second holder that then pauses for 9, give a false error |
| ping the whole roster when the owner is slow to name holders | it would remove that exception to 3a, at a million connections for 1,000 nodes |
| give a lead that refuses connections no time | a handshake that breaks looks the same |
| verify in the node | hashing a large object would hold up every other call |
| never take a holder's word for the owner | when the owner's node is the swarm's source, its link may be too full to answer, and 2b comes first |

So both exceptions to 3a stay. Nothing was done about 75098: messages did wait behind payload there, for 3.7 ticks, which the guarantees
except, but they waited in the node and the check sees only the socket.

## What the runs then found
| Symptom | Cause | Fix |
|---|---|---|
| late `OwnerDied` | two bursts of old answers | a burst after a gap is dated by the one before |
| late `OwnerDied` | a slow handshake's grace outlived its connection | a reset ends it |
| late, in a swarm | nodes that the source had turned away did not hear that its copy was gone | it tells all who asked |
| late `ObjectLost` | a holder said "missing", and was cut off before the next tick asked it why | it is asked at once |
| false `ObjectLost` | a holder with a failing disk used up a fetch's 100 tries in half a tick, while another was briefly away | that holder is barred, and the search goes on |
| a scatter never ended | its worker was frozen and the link slow, so it was begun again every 17 ticks | it needs no owner while its source answers |

## Runs
Each is 100,000 seeds. Other changes landed between them, and the workload changed after the third.

| Code | Seeds from | Late errors | Other failures |
|---|---|---|---|
| a844a6d, before | 0 | 10 | 6 |
| a844a6d | 100,000 | 8 | 5 |
| 2eab26c, the rule and the dating of bursts | 0 | 4 | 5 |
| e452ce6, the table above | 0 | 0 | 17 |
| f57e465 | 100,000 | 2 | 14 |
| 9a9c7d6 | 0 | 0 | 8 |

Most of the other failures came from checks that were new, and 15 of the last 22 were a home that lost its primary for being busy, since fixed.
Of the last two late errors, 182864 was a home that had said, before the search began, that it held only a part. That now counts as a denial.
**These are open**, and a later change may have moved them to other seeds:

| Seed | At | What happens |
|---|---|---|
| 166859 | f57e465 | a get is late; payload on a slow link seems to have gone on arriving over a one-way cut. Not traced further |
| 145362 | f57e465 | an owner is slow to miss a holder that cannot hear it (6b): it counts that holder's reports as life |
| 4246 | 9a9c7d6 | a false `OwnerDied`: an answer waited three ticks behind payload, and then through two cuts of 0.49 timeouts together |
| 152999, 165467 | f57e465 | false `OwnerDied`; 1,000 nodes in the first, a slow link in the second |

`plasmid bench faults`, at about 9a9c7d6, four rounds at once on 14 cores. With one late error in a thousand faults before, these are too few to show a gain.

| Options | Faults | Host seconds stalled | Violations | Longest wait for an error |
|---|---|---|---|---|
| `--scarce --seed 2 --rounds 4` | 281 | 32 | 0 | 1.71 s |
| `--seed 5 --rounds 4` | 268 | 134 | 0 | 1.71 s |

An earlier run of nine scarce rounds at once, with 629 faults, had none either, but 2,292 s of stalls. The slow `ObjectFreed` was not mended. In the two
records, the gets seem to have been waiting on a busy link until their objects were freed.
