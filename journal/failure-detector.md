# One failure detector, with a second connection for probes

2027-01-05. It stands. [How failures are handled](../docs/failures.md) describes the design. That page was written first (59a3110), and the code
followed (56ad80a).

## The problem
Failure handling had grown by one rule for each failing seed, into nine clocks. Each clock mixed three questions: does that party live, who else
has the object, and can it still arrive? Scenarios that the simulator had never drawn showed the cost, at c6586bb:

| Scenario (`plasmid bench`) | c6586bb | With this design |
|---|---|---|
| A crowd reads from one healthy owner (`overload --cases crowd`) | 144,000 false `OwnerDied` | no error |
| 60 nodes lose a holder (`overload --cases lost-holder`) | 161,952 of 240,000 errors blame the owner | all are `ObjectLost` |
| A relay is frozen in mid-broadcast (`job --fault freeze-relay`) | 2.0 s later | 0.17 s later |
| One of two holders is cut off (`gather --faults cut-holder`) | 3.89 s later | 0.48 s later, when a stall was four round trips |
| The only holder is killed (`gather --faults kill-holder`) | `ObjectLost` after 8.42 s | after 0.61 s |

The new figures are from single sittings while the code settled. [The runs](runs/2027-01-05.md) have later ones.

The false errors had one cause: a probe waited in the same queues as the work, so a busy party looked like a dead one. The slow recoveries had another:
a fetch looked elsewhere only when it was about to give up, so recovery was tied to `--timeout`.

## The options
**How a probe gets past payload.** Only the last was built.

| Option | Why not, or why |
|---|---|
| Count arriving bytes as life, as before | Bytes go on arriving over a one-way cut and out of a dead peer's socket. Most of the old patches were exceptions to this rule |
| Strict priority on one connection | A piece cannot be split, and the kernel's and the switch's queues are ahead of the ping anyway |
| UDP | It needs its own authentication, encryption and firewall rule, and does not pass through a TCP relay |
| A second TCP connection, opened on demand | It reuses the handshake and TLS. It costs one more socket for each peer that is slow to answer |

**How a worker proves that it lives.** Forwarding each peer's ping puts a crowd in the owner's queue. So the node sends one local ping at a time,
and its answer serves every peer that had asked before it was sent.

**When a call fails.** One fixed timeout from the call's start fails slow transfers. A timeout that any progress renews never ends while repairs name
new holders. We took the latest expiry among the parties that could still deliver, computed in `Search::deadline` from the detector's records. The search has no clock of its own about anyone's life.

## The decision
Detection, recovery and verdicts are three modules. Recovery is eager, because it cannot fail a call and costs only questions: runs with no fault
move 0.5 to 1.3% more than the payload, headers included. Verdicts are patient.

It costs a second connection, and one excuse is gone: a node that is starved of CPU counts as paused, and may itself fail peers that it has not yet managed to dial.
A refused connection is believed at once, so a firewall that answers with resets fails reads that a silent one would only delay.

## Wrong guesses
A reviewer attacked the page before the code existed, and found twelve sequences. The simulator and the fault tests found the rest. Each changed a rule.

| We believed | What showed otherwise | The rule now |
|---|---|---|
| 14 ticks of patience outlast any outage of `T/2` | Seed 172634: the reconnection after the outage needed one more | 15 ticks |
| Every late ping should be repeated on the probe link | Three of the first 30,000 seeds, partly because a crowd's dials and pings swamped a slow source | The probe link is used only if something may be ahead of the ping |
| A ping need not be repeated until a cut must be over | Seed 87930 | It is repeated every 3 ticks, unless the link is backed up |
| A holder's no stays true | Seed 50526, a hang | A denial counts only for calls that began before it was asked for |
| A backed-up holder should not be polled | Seed 8218 | It is polled once in a timeout |
| A poll and a probe can have their own schedules | Seed 181879 | A poll counts as a probe |
| A holder that answers still has its copy | The reviewer's first finding, which we did not act on until seed 175320 lost a copy that way | An owner doubts its holders after its own node was frozen |
| Eight bad blocks in a row prove a bad holder | The fault test: a false `ObjectCorrupt`, from stale pages that a thawed reader drained out of a dead connection | Pieces that were granted before the holder was asked to check its copy do not bar it |
| A search may ask every holder | 450 MB of searches, when a whole cluster held each of many objects | 16 candidates, and the others in reserve |
| A call may fail 15 ticks after any probe | Seeds 79999 and 119266: a search probed a slow owner early, which brought `OwnerDied` forward by two ticks | A call has 18 ticks from its start |
| Every proof should give 18 ticks too | Four new late errors in 72,000 seeds: an owner that fell silent after the holders put off the verdict | Only the call's start does |
| A stall is worth waiting for even after a refusal | Each get from a dead home took 150 ms | A refusal starts the search at once |

[Known to break](../docs/guarantees.md#known-to-break) lists the seeds that still fail.

## What it did not achieve
On one machine, `swarm` became 14% slower and `crumbs` 24%. We have not separated this redesign's share from that of the [removals](removals.md).

The code did not shrink to 20,000 lines. With datasets and TLS added in the same period it is about 27,700, from 24,900. A new reader needed seven files, not four,
to follow a silent holder from the missed probe to the error.
