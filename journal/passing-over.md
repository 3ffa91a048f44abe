# A write passes over a late node, and repairs begin at suspect

2027-01-10. Stands. [How failures are handled](../docs/failures.md#passing-over) has the rules. [Waves at scale](waves-at-scale.md) amends it.

## The problem
[Reads](reading-through-a-wave.md) had stopped waiting for verdicts, but writes had not. The `wave` benchmark hid that, since it saved everything before its clock.
An independent tester (a model) found it with producers that kept writing: a silent rack stopped every other machine's writes for 7 to 10 s, and their scatters then raised.
Repairs began after 7 s, so a second rack that went 5 s after the first took 2.8% of the objects. A get whose two named holders had left took 252 ms.

`plasmid bench wave --writes` now shows this. Unless a table says otherwise, it ran with `--scale 0.1 --nodes 30 --workers 2 --encrypt --pace 0.5`, on four cores of a busy machine.

| At d7385501, three seeds | Calm wait, s | Wait in the wave, s | Failed calls on survivors |
|---|--:|--:|--:|
| A rack falls silent | 4.8, 5.0, 5.1 | 24.7, 19.7, 19.2 | 63, 50, 36 |
| A tenth get notice | 5.0, 5.2, 4.8 | 7.2, 6.7, 6.8 | 64, 47, 61 |
| One link drops to a hundredth (one seed) | 5.8 | 56.7 | 12 |

## The options
### How a home is passed over
| Option | What it needs | |
|---|---|---|
| The node offers its staged copy to another home, under the same id | The record's home changes. The first home may still store the object, count itself the home, and refuse to give way, as homes do | Not built |
| **The worker frees those objects, and puts the buffers again under new numbers** | Nothing in records, roles or commits. A late copy is a freed object, which was already handled | Built |

The worker still has the buffers, and a failed put was already freed. The price is a second hash and copy of the buffers that were on their way, and one free.
The buffers go to the call's other nodes, which have just answered. The caller's own node is the last resort, since a producer's link is the job's busiest.
A name that the view has never had is not passed over: it is more likely a mistake.

### When a node is late
| Option | Why not |
|---|---|
| The detector's *suspect* | It comes after 1 to 1.5 s, and a put may meet two silent nodes in turn. With a short `T` it comes after 100 ms, which a busy machine often exceeds |
| The time that the offer has taken, against other homes' | A home that many producers have chosen, or that waits for room, is slow to store and yet must be kept |
| **An unanswered ping, against other peers' pongs** | Chosen. A node answers pings however long its queues are |

The floor is 0.8 s, and half of that if the peer's kernel is silent too. A lower floor would move arguments off nodes that are only waiting for a core.
The patience follows the *second* longest recent pong, so that one slow link does not make a node patient with all. It also follows the node's own late timers.

### A slow link
At a hundredth of 100 Mbit/s, pings waited in the link's queue for longer than a patience, and the node was simply silent. At a hundredth of 1 Gbit/s it answered often enough to be kept.

| Sign that a home is stalled | Why not |
|---|---|
| It stores far less in a second than other homes | So does a home that many producers have chosen |
| Its pongs are far slower than an idle peer's | In a cluster whose links are all slow, that holds for every home |
| It says so in the view | A node cannot tell its own slow link from slow senders, and the news takes a second |
| **Its pongs are slow while this node's link, which has lately carried eight times as much, stands idle** | Chosen. It passes a home over only when waiting for it costs something. It misses a slow link that drops packets instead of queueing them |

A read needs no such care, since its second holder is as good as the home. It turns, with no search, once a holder's oldest piece has taken eight times the usual latency.

| 20 nodes at 1 Gbit/s, and one at 10 Mbit/s | Added to the wait (`--scale 0.3 --rate 1Gbit`), s | Slowest of eight gathers, s; calm 0.12 to 0.24 |
|---|--:|--:|
| Only silent nodes are passed over | 7.3 | not measured |
| Stalled homes too, and reads turn unless they have had a search | 1.8, 2.6 | 2.63, 0.78, 0.66 |
| Reads turn in a search too | not measured | 0.21, 0.54 |
| **Slow holders are looked for only with stalls: after 150 ms, and not 40** | not measured | 0.22, 0.28, 0.31 |

The earlier look woke every busy receiver more often, at a cost that was never measured. It also moved one of the first seeds onto [an open bug](bugs/jobs-rare-seeds-fail.md), which is what prompted the change.

The slowest of 19 puts of 10 MB took 0.53 to 1.08 s beside the slow link, and 0.35 to 0.53 s without it. A home must once wait four times a usual batch before it asks another partner.

### When repairs begin
At *down*, a suspect has had 10 ticks to refute. Now an owner probes a suspect that has one of its replicated objects, and takes it for dead if that probe is unanswered for a tick.
That is the state that a refused dial already gave, in which calls still wait for their verdicts. A suspicion counts for nothing while either node is overloaded.

With 20 nodes and one frozen, the first repair's bytes came after 2.9, 2.5 and 2.5 s, against 7.0, 7.4 and 6.6 s.
A node that can send but hears nothing may void a suspicion by chance, when it next tells of its room. Its copies are then replaced later.

A share whose founder went with the rack at first waited until that node was down. Now it passes to its heir once the founder has been a suspect at a tick of the view, and overload does not excuse that.
The heir's repairs wait for its census, but not for the answers of such suspects. Its verdicts still do. Two stewards of one share were already safe, since views are only advice.
The tick spares a census of all members for a suspicion that lasts 5 ms. The heir cannot probe the founder first, as a founder probes a holder, since every holder must reach the same heir from its own view.

### An overloaded writer
On 32 idle cores, 40 and 300 nodes met the goal, but with 600 and 1,000 the slowest scatter took 9 s. No call failed.
A trace of 200 nodes on four cores showed why. A node whose timers are 3 ms late rations its probes, and so presumed every home alive and pinged none, even while its kernel had had no answer from that home for seconds.
One core that a node shares with a worker is enough for that state, so it is no artefact of one machine.

Such a node now pings a home whose path is bad, and any other after half a patience. It passes a home over only if the kernel there is silent too.

### Holders that have left
The fetch granted to a home that the view had as gone, and would not turn while that grant was "on its way". Now it grants nothing there, and asks the steward at once.
The address is still asked before any verdict, and after 150 ms in any case, since its next life may have the copy.
The slowest of about 150 such gets fell from 262 to 30 ms on a busy machine. A fetch also takes the steward's word for a holder without asking that one first, so it needs two round trips.

Measured again on a busy machine, the median moved get took 0.40 to 0.62 ms, and a usual one 0.11 to 0.21: **2.3 to 5.2 times, against a goal of 3.** The reader's node used 220 to 270 µs against 70 to 130, and the steward about 100.
Two round trips in turn make about twice the floor. A reader could remember where a home's objects went, but a drain spreads them over eight nodes, and a miss would cost a third trip. That was not built.

### How soon a notice is heeded
Producers scattered to all nodes without a pause, and a tenth got SIGTERM. The last payload reached those after 0.16 s with 30 nodes, and after 0.74 s with 100, on four busy cores. The goal is a tenth of the notice, which is 3 s.

## What each step gained
| Added to the calm wait, s (failed calls) | A rack falls silent | A tenth get notice |
|---|--:|--:|
| Before | 14.1 to 19.9 (36 to 63) | 1.5 to 2.2 (47 to 64) |
| Late homes, partners and bookings are passed over, and repairs begin at suspect | 9.1 (5) | 0.6 (0) |
| A call also begins again if a home falls silent before its second copies are made | 0.6, 1.1 (0) | |
| Homes forward the second copies | 0.8 (0) | 0.2 (0) |
| The same with `--leader` | 0.2 (0) | 0.6 (0) |

No argument landed elsewhere than on a surviving node that its scatter had named.

## At full scale
These are single runs at 7203773b, with seed 0, on 32 idle cores. No call failed on a survivor in any. From 300 nodes on, each had one worker and each task 64 arguments.

| Nodes, and their links | Wave | Calm wait, s | Added, s | Slowest scatter, and the calm run's, s | Misplaced objects |
|---|---|--:|--:|---|--:|
| 40 at 1 Gbit/s | Silent | 4.34 | 0.46 | 1.33, 1.04 | 0 |
| | Notice | 4.42 | 0.73 | 1.06, 0.73 | 0 |
| | Silent, with the leader | 4.41 | 1.12 | 1.37, 0.80 | 0 |
| | Notice, with the leader | 4.35 | 0.67 | 1.03, 0.79 | 0 |
| 300 at 100 Mbit/s | Silent | 4.64 | 0.34 | 2.07, 1.48 | 0 |
| | Notice | 4.63 | 0.21 | 1.60, 1.28 | 0 |
| 600 at 50 Mbit/s | Silent, with the leader | 7.66 | **4.82** | 8.99, 2.72 | 0 |
| 1,000 at 40 Mbit/s | Silent | 10.70 | **6.04** | 9.35, 3.61 | 7 |
| | Notice | 10.33 | 1.91 | 3.77, 3.63 | 14 |

The two misses led to [the change for overloaded writers](#an-overloaded-writer). Traces after it fell on a machine whose host took over half of its time, so their times say nothing.
One silent wave of 600 nodes there failed no call. In one with the leader, producers' first calls were still waiting for their shares when the catalog went, and no share opened for 25 s. By the trace, **those calls failed** and were made again.
etcd shared the starved cores with 1,200 processes. The benchmark now gives it and the catalogs a higher priority, since they stand for machines of their own. A first put into a job does need the catalog.

## Wrong guesses
- **That the view's suspicion was enough to repair.** Among three nodes one observer can hold three rings, so a cut between two others made a node suspect for 5 ms. An owner then left it out of `locations` (seed 987). Hence the owner's own probe.
- **That a late partner is like one that refuses.** After four refusals the owner lets copies share a rack. A rack that is cut off for a second would then have kept both copies of its puts.
- **That a read which has had a search is safe from a slow holder.** A stall began the search, one piece then landed, and the fetch took that holder for healthy again.
- **That any failed dial shows a dead node.** One connection that broke during its handshake had a healthy home passed over after 0.2 s (seed 17000001487). Now only a refusal counts at once, and a ping is repeated in case it was lost.
- **That passing over the first offer would do.** The homes that went just after they had stored an object still held up its second copy for a timeout.
