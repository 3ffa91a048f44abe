# A node holds a delay against a peer only if its own link works

2027-01-10. Stands. [How failures are handled](../docs/failures.md#its-own-link) has the rule. It amends [passing over](passing-over.md).

## The problem
On 600 virtual machines, [one whose network crawled](runs/crawling-machine.md) failed its gathers and held up every task. An independent tester (a model) then showed the same on one machine, in four ways:
a [reader jammed its own link](bugs/transfer-reader-jammed-its-own-link.md), a [scatter left all its homes or resent for minutes](bugs/transfer-scatter-blamed-its-homes-for-its-own-link.md),
and a [put tried every member in turn](bugs/jobs-put-tried-every-member-in-turn.md).

Six mechanisms each reacted to a late peer by sending more: overdue grants, stalled and lagging holders, questions to all members, passing over, and hedged copies. None asked whether anybody else answered.

## The options
| Evidence that the link works | Verdict |
|---|---|
| Any byte from any peer | Rejected. Bytes keep arriving from a deep queue, and across a one-way cut |
| TCP's acknowledgements from the late peer | Rejected. `is_unacknowledged` is false on any path with a long queue, which is the case in question |
| The regular heartbeats | Too old. They are 2 ticks apart, and a hedge decides in 10 ms |
| A ping to a random member | It needs a dial, on the link that is in doubt |
| **Any answer from another rack, dated by its question. Failing that, a heartbeat out of turn on a view link, and then the catalog** | Chosen. A busy node has such answers anyway. The view's links are open and carry no payload, and the release before answers them |

**One answer is not enough after a stall.** TCP doubles its wait at each retransmission, so a connection that began to wait 0.3 s after the bystander's may resume a second after it.
Evidence therefore counts only once the stall's length has passed again, plus 0.4 s, and 8 ticks at most, after which TCP has given up and the node has dialed anew.

**Searches still begin in a stall,** since a node that stays cut off owes its verdicts within `T`. They ask only the two holders and the steward. The question to all members waits for the evidence, or from tick 11 only for the link's first answer.

**A get on a node that stays cut off still raises `ObjectLost`,** as promise 3a says: no copy can be reached. Programs catch that error by name.

## What it gave
`simulate --experiment stalled-link --nodes 100`, with two stalls in each call, and `lost-link`:

| | Before | After |
|---|--:|--:|
| Of a scatter's 1,200 objects, saved where named, stalls of 1 to 4.8 s | 0 or 1 | 1,200 |
| Bytes that the scatter sent, over its size | 1.01 to 1.13 | 1.00 to 1.15 |
| A gather's questions to all members, stalls of 2, 3.5 and 4.8 s | 99, 297, 297 | 0 |
| Seconds until a put, a scatter and a gather raise without a network | 13.0, 11.0, 8.9 | 9.0, 9.0, 8.9 |

On real nodes, with the tester's scripts on four shared cores:

| | Before | After |
|---|--:|--:|
| Gather of 20 MB at 4 Mbit/s after a stall of 2 s: objects that failed, of 525 | 126 | 0, 0, 0 |
| The most that it had in flight, MB | 7.8 | 1.6, 1.9, 2.1 |
| Scatter of 2,400 objects with an outage of 1.5 s: failed, and moved to its own node | 1,059 and 1,341 | 0 and 0 |
| Scatter on a link that is down for 7 s in 10: times its bytes | 1.9 or more | 1.0, in 82 s |
| A put without a network, among 48 nodes | 2.58 T | 0.90 T |

## What it costs
- A hedge or a turn from a stalled holder waits for one more round trip if the node has had no other answer. A stall is seen up to 50 ms later.
- A peer that fails within a stall's length after that stall is passed over up to 4 s later.
- If the only other rack or machine falls silent, and the catalog with it or beside the writer, that looks like a stall of this one. Its homes are then passed over only once they are down, after about 7 s.
- `simulate --experiment silent-wave`, one run each: a silent tenth of 600 nodes added 0.92 s before, and 0.77 s after. The slowest scatter took 0.83 and 0.98 s.

## Wrong guesses
- **That holding back grants would do for the reader.** It had 1.2 MB in flight through the stall, and then 14.7 MB. A window's least latency begins at 1 s, and its first samples were the stall's, so it took its own queue for a path of a second.
  A stall now caps that latency at the heartbeats' round trip.
- **That a put on a draining node was late for the steward's search.** It was, by one second. The other five came from the worker, which took the node's error for a refusal of the short way and began again.
- **That it was enough to ask no further partner once the node hears nobody.** TCP ends each attempt after 8 ticks, so one began just before that moment, and the put raised after 12 s.
- **That a bystander would always be left.** An independent tester (a model) lost the second of two racks, with the catalog on the writer's machine. No answer counted, and [every scatter raised](bugs/transfer-no-bystander-beside-a-lost-rack.md).

## What remains
A catalog in the node's own rack answers while the rack's uplink stalls, so the node then blames its peers as before. The worker's second try of each home limits the harm.
