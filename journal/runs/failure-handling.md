# Runs: failure handling before the failure detector

[One failure detector](../failure-detector.md) replaced these rules on 2027-01-05. This page keeps their options, runs and wrong guesses, in order. The fifth round is with [the fault test's runs](fault-test.md#tracing-the-last-violations).

A *tick* is a twentieth of the timeout. A *search* is a fetch's hunt for another holder, and a *lead* is a node that the search asks. A *scout* watched an object that a call had yet to fetch. A *vigil* did the same for the nodes of a long call.

## 1. Date each answer by its question
Silence ran from the last answer *heard*. A thaw or a heal delivers old answers, so the fault test saw errors as late as 2.83 s with a timeout of 2 s. A second holder had only what was left of the timeout, a read that waited for room had no deadline,
and a long scatter had one timeout for each dead node. We had reworded the guarantees to allow all that.

Only the last rule was built.

| Rule | Why not |
|---|---|
| Date each answer by its question, and no more | On a slow link every question is seconds old when it is answered, which gives a false death |
| The same, but ticks in which payload came do not count | A peer whose payload comes every fourth tick is still declared dead |
| Date payload by the payload before it | One old burst that straddles a tick gains a whole new timeout |
| Reset every suspect's link, so that no old answer can come | An overloaded peer never finishes the new handshake |
| **Date each answer by its question, but answers that keep coming for 1.5 ticks past an open question mean slow** | |

Blocks and acknowledgements were dated by times that were already kept, so a busy link carried nothing new. Questions overlapped, since one at a time would have halved the tolerated delay. An owner kept its own count for its holders,
because it is another process, must notice a freeze of its own node, and only starts a repair.

- Second holders were asked after 5 ticks instead of 8, and the verdict came at 17, so they had 12 of their own.
- `ObjectLost` rested on the owner's latest whole list of holders, so the owner did not have to answer last.
- Scouts and vigils kept the clocks running for what a call had yet to begin.
- A suspect that might be filling the budget had its link reset at 8 ticks.

One conflict remained. If the owner is away until tick 10 and only then names a holder, that holder may be dead, which asks for an error by tick 20, or paused until tick 20, which forbids one.

The simulator's checks lost their allowances for old answers, second holders, small budgets, waits for room and streams. Before the last two went, 60,000 seeds had 7 failures: four of fair shares, two of a check that did not know that every copy was lost, and one late scatter.
`plasmid bench faults --rounds 6 --parallel 6`, with its strict rules, gave:

| Stores | Before | After |
|---|---|---|
| ample | 8 late, by up to 0.66 s | 2 flagged |
| `--scarce` | 55 late, by up to 2.1 s | 1 flagged |

The three that were flagged:
- 2.015 s: a handshake got through in the 25 ms between a restart and a cut. We shortened its allowance, and did not run the test again.
- 2.001 s, for a get on a node that was cut off. The owner failed 0.6 s into it. We guess that a holder passed on word that the owner was alive.
- A get of 6 MB was still under way 2.5 s after a heal, when its object was freed, and failed 0.08 s later. The link may simply have been busy.

`plasmid bench broadcast --timeout 2s --size 12MB --workers 1`, with 500 nodes on 14 cores, gave no error in one run.

**Wrong guesses:**
- That any `Holding` message could count as an answer. One that came unasked, over a one-way cut, made a scatter late.
- That an owner's allowance could end with its node's lag. Pongs overtake the owner's answers, so the lag vanished a tick too soon.
- That a handshake could excuse an owner as payload does. A frozen owner got a new timeout from each reconnection.
- That a vigil could wait on its nodes as a fetch does. A node short of descriptors then had no link that it might close.

## 2. One deadline for each waiter
100,000 simulated seeds had 10 late errors, and the next 100,000 had 8. The fault test had about one in a thousand faults. Earlier fixes had each repaired one seed, and two of them had made others late.
This time we first read all 18 seeds, and the records of seven real calls.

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

A search, each lead and a fetch had each had a clock. Instead, a waiter got one time, its *hope*: when its call began, or when a whole copy was last known to exist.

- A lead extended the deadline only if the owner might have known of it at that time. Later leads had what was left.
- A read that waited for room joined the running fetch, without keeping it alive.
- A holder said itself that its copy was damaged, until the owner knew. So a denial needed one more question to the owner, and no timer.
- A verifying get kept one clock for all its tries, and tried eight times instead of twice. The client's list of dead owners went.
- A read from the spill file watched its owner meanwhile.

These were rejected by reasoning:

| Option | Why not |
|---|---|
| fail at 17 ticks whatever was named when | an owner that is away for 9 ticks, and a second holder that then pauses for 9, give a false error |
| ping the whole roster when the owner is slow to name holders | it would remove that exception to 3a, at a million connections for 1,000 nodes |
| give a lead that refuses connections no time | a handshake that breaks looks the same |
| verify in the node | hashing a large object would hold up every other call |
| never take a holder's word for the owner | when the owner's node is the swarm's source, its link may be too full to answer, and 2b comes first |

So both exceptions to 3a stayed. Seed 75098 was left alone: its messages did wait behind payload for 3.7 ticks, which the guarantees except, but they waited in the node, and the check saw only the socket. The runs then found more:

| Symptom | Cause | Fix |
|---|---|---|
| late `OwnerDied` | two bursts of old answers | a burst after a gap is dated by the one before |
| late `OwnerDied` | a slow handshake's grace outlived its connection | a reset ends it |
| late, in a swarm | nodes that the source had turned away did not hear that its copy was gone | it tells all who asked |
| late `ObjectLost` | a holder said "missing", and was cut off before the next tick asked it why | it is asked at once |
| false `ObjectLost` | a holder with a failing disk used up a fetch's 100 tries in half a tick, while another was briefly away | that holder is barred, and the search goes on |
| a scatter never ended | its worker was frozen and the link slow, so it was begun again every 17 ticks | it needs no owner while its source answers |

Each row below is 100,000 seeds. Other changes landed between them, and the workload changed after the third.

| Code | Seeds from | Late errors | Other failures |
|---|---|---|---|
| a844a6d, before | 0 | 10 | 6 |
| a844a6d | 100,000 | 8 | 5 |
| 2eab26c, the rule and the dating of bursts | 0 | 4 | 5 |
| e452ce6, the table above | 0 | 0 | 17 |
| f57e465 | 100,000 | 2 | 14 |
| 9a9c7d6 | 0 | 0 | 8 |

Most of the other failures came from new checks, and 15 of the last 22 were a home that lost its primary for being busy, since fixed. Of the last two late errors, seed 182864 was a home that had said, before the search began, that it held only a part.
That then counted as a denial. These were left open:

| Seed | At | What happens |
|---|---|---|
| 166859 | f57e465 | a get is late; payload on a slow link seems to have gone on arriving over a one-way cut. Not traced further |
| 145362 | f57e465 | an owner is slow to miss a holder that cannot hear it (6b): it counts that holder's reports as life |
| 4246 | 9a9c7d6 | a false `OwnerDied`: an answer waited three ticks behind payload, and then through two cuts of 0.49 timeouts together |
| 152999, 165467 | f57e465 | false `OwnerDied`; 1,000 nodes in the first, a slow link in the second |

`plasmid bench faults` ran at about 9a9c7d6, four rounds at once on 14 cores. At one late error in a thousand faults, these are too few to show a gain.

| Options | Faults | Host seconds stalled | Violations | Longest wait for an error |
|---|---|---|---|---|
| `--scarce --seed 2 --rounds 4` | 281 | 32 | 0 | 1.71 s |
| `--seed 5 --rounds 4` | 268 | 134 | 0 | 1.71 s |

An earlier run of nine scarce rounds at once, with 629 faults, had no violation either, but 2,292 s of stalls. The slow `ObjectFreed` was not fixed. In both records, the gets seem to have been waiting on a busy link until their objects were freed.

## 3. Nodes that are swamped, and not dead
Two loads gave false deaths, and both became much rarer without going away. All runs were on a very busy machine. The limits on dials and accepts in a round, unpadded frames and the rule for an idle upload slot still stand.

### A slow link under 1,000 readers
In the simulator, with a timeout of 2 s, the answers of a broadcast's source or owner waited behind its own traffic.

| Cause | Fix |
|---|---|
| A subscriber whose piece took over two ticks lost its upload slot, so a slow source came to be sending to 40 at once | an upload slot is in use while its subscriber waits for this node |
| A starving node asked the source again at every tick, and each answer named 15 others | every eighth tick, sooner only if it lacks neighbours, and seldom if the source is lagging |
| A search dropped each silent holder and asked it again, at every tick; and kept all that answered | each is asked once, and all but 16 are let go when one will do |
| A pong was padded to 128 bytes, so 1,000 readers cost 750 kB/s in proofs alone | only frames with pieces are padded: about 300 kB/s |

| Seeds of 1,000 nodes | Failures |
|---|---|
| before: 2999 to 99999, and 100999 to 299999 | 3 of 100, and 4 of 200, on links of up to 2.4 MiB/s |
| after (fa57e0c without the ambushes): 100999 to 299999, and 300999 to 599999 | 0 of 200, and **3 of 300** |

Those three (404999, 561999 and 598999) have the owner on 108 to 177 kB/s, where one answer to each reader takes about a timeout. With every source slowed on purpose, ten seeds had 2 failures at 800 kB/s, both on top of a cut of 0.4 timeouts, and 6 at 300 kB/s.

- Asking less often while questions are open gave a new false death in 4,000 seeds, because an owner's allowance rested on open questions.
- Sending proofs ahead of other traffic was not built. The queue is in the network, where a node cannot reorder it.
- Having neighbours vouch for the source was not built. It would make the error late for a reader that alone is cut off.

### 600 cold nodes on 14 cores
`plasmid bench objects --cases idle` has each node dial all the others at once, and failed in both runs of the old code. A log of every dial showed that a round of a node's event loop took about half a second, which is a tick.
So whatever takes many rounds looked like silence.

| Change | Result |
|---|---|
| none | 11,509 links given up, and 18,414 dials timed out |
| a round reads every ready socket, not 256, and accepts 1,024, not 64; an abandoned dial replaces no link | 1,882 given up. Dialing 600 made a round of 4 s |
| 32 dials a round; a crossed dial is a proof of life; a first frame is read with its Proof | one run passed. At 800 nodes, peers were given up before they had been dialed |
| no silence is counted until the dial | 2 of 4 passed. One node went on flushing for 7 s, as each tick failed more dials |
| the network ticks once a round | one run, which failed: each tick's pings found another broken link |
| the sockets are polled after every flush | **4 of 4 passed**, and no link was dropped at more than 9 ticks of silence |

Going back to 64 accepts a round, at the fourth step, failed in both runs. 800 nodes failed at that step too, and were not run again.

`plasmid bench broadcast --receivers 500 --workers 1 --size 12MB --timeout 2s` on 14 cores still gave `OwnerDied` without a fault: in 1 of 3 runs before these changes, and in 3 of 5 at the fourth step (one of them with 24 MB).
In the one run that we logged, which passed, the owner's node took a second over its 500 handshakes, since it has a thirty-sixth of the cores' time. With 64 accepts a round 1 of 3 failed, and with 256 events as well 0 of 2. Those counts cannot show whether longer rounds made it worse.

These are single runs of `plasmid bench broadcast --workers 1 --faults ...` at the fourth step, in seconds:

| | Clean | 5% killed | 5% frozen | Source killed, frozen halfway | The same once one has it whole |
|---|---|---|---|---|---|
| 500 nodes, 24 MB, default timeout | 4.44, 3.29 | 3.44 | 5.54 | all `ObjectLost` 8.2 s later; not run | 4.05, 7.01 |
| 250 nodes, 48 MB, `--timeout 2s` | 4.95 | 4.87 | 4.61 | all `ObjectLost` 1.65 and 1.59 s later | not run |

## 4. Blame an owner only on evidence
False `OwnerDied` errors remained in 2 of 100,000 seeds. With 500 real readers on 14 cores, 1 of 5 new runs failed, for 499 readers at once.

The owner's node had about 20 ms of CPU time in 600, and writing one packet to each of 500 readers took it up to 579 ms. Proving the owner alive took two such rounds, one for the pongs and one for the owner's answers.
Readers had heard from the node 1 to 4 ticks before, and from the owner 9 to 14.

The simulator showed the same on slow links: a pong came first, the link then counted as sound, and the owner was blamed for an answer that was one packet behind. Proofs were not even most of the load.
In one trace of 1,000 nodes, the owner's node wrote about 280 kB of proofs, 240 kB of holders' lists, and 700 kB of introductions.

| Change | Why |
|---|---|
| A ping follows each overdue `Report`, and its pong waits up to half a tick for the owner (`Pongs`) | one packet and one round prove both |
| An owner is as silent as its link, until a pong overtakes its answer or its node refuses a connection (`OwnerSilence`) | blame needs evidence. This replaced `allow_for` and its three allowances |
| A handshake alone earns an owner two ticks | the old grace made errors late after a restart. An exception for links known to be slow [did so too](bugs-found.md#a-handshake-gave-a-dead-owner-a-new-timeout), and went |
| Owners are asked after three ticks, as peers are, and a plain `Confirm` travels as `Renewed` | a tick more to spare for a cut; 56 bytes in place of 112 |
| Readers ask less often while answers lag, unless it is behind their own payload | open questions cannot pile up without end |
| On a connection that has brought an answer, any bytes show that a cut is at most ten ticks old | the kernel would have broken the connection |
| No search while the home's first answer is awaited, or the source is the owner's node and owes no block | 1,000 `Locate`s that could tell nothing new |
| A slow source is asked for neighbours again only every 128 ticks | neighbours can introduce each other |
| Subscriptions are answered in batches, each followed by a ping (`Lobby`) | a queue in the network cannot be reordered, so it must not form. A batch is 670 at the default timeout |

Natural seeds fail too seldom to compare designs. So a throwaway change to the simulator slowed the source or the owner of every broadcast to between 100 KiB/s and 2 MiB/s, with a timeout of 2 s, and added up to two cuts or pauses of that node.

| Code | False errors, 8 to 40 nodes | False errors, 1,000 nodes |
|---|---|---|
| before | 7 of 5,000 | 28 of 80, and 83 of 200 |
| a pong shares the packet of whatever is sent next; `Renewed` | 2 of 3,000 | not run |
| blame by evidence | 0 of 5,000, and 2 late, as before | 5 of 30, where there had been 6 |
| no needless search; a source that is known to be slow is spared | not run | 24 of 80 |
| it is spared when a neighbour leaves, too; any answer limits silence to ten ticks | not run | 14 of 80 |
| the `Lobby`, and asking less often | not run | 11 of 80, and 1 late |
| parts of frames count; a reader in the `Lobby` keeps its hope | not run | 5 of the 14 seeds that were run again |

The last row counted part of a frame as an answer. That made 5 of 4,000 seeds late, since a peer's own requests arrive over a one-way cut, so such bytes then only limited silence to ten ticks. We did not run the table again, and the true figure may be nearer to the row above.

Seeds 4246, 73999, 404999, 561999 and 598999 failed before the change, and pass on e6a55ac with it applied. At 064336a, `simulate --seeds 100000` had no false error, but two late ones (51801 and 93834). In the first, a peer's own requests came over a
one-way cut on a new connection, whose first ping had left long after the cut began. From ff82c8c, bytes counted only once a connection had brought an answer, and all 100,000 passed.

**Real processes were not fixed.** At 064336a, 2 of 4 runs on 14 cores gave `OwnerDied`, to 8 and to 404 readers. They were not logged. We guess that the owner's node was too slow over its 500 handshakes, which now earned an owner less time.

These are single runs of `plasmid bench broadcast --workers 1 --size 24MB --timeout 2s --faults ...` at 064336a, with 500 receivers on 32 cores. `--at whole` strikes when the first receiver has finished.

| Case | Struck at | Seconds | Outcome |
|---|---|---|---|
| clean | | 2.63, 2.49 | 500 ok |
| 5% of relays killed, frozen | 1.07, 1.04 | 2.78, 2.66 | 475 ok in each |
| source killed, frozen, with `--at whole` | 2.52, 2.66 | 2.54, 3.49 | 500 ok in each |
| source killed halfway | 0.98 | 2.67 | 500 `ObjectLost`, within 1.69 s |

A proof was still a frame of 56 bytes to each reader. A link that cannot carry one to all of them in about three ticks has no time left for a cut of half a timeout. So under a few hundred kB/s, 1,000 readers with a timeout of 2 s could still get a false error.

| Not built | Why not |
|---|---|
| proofs of 32 or 24 bytes | TCP adds 66 to each, so it would help only in the simulator |
| proofs that spread through the swarm | a reader that alone is cut off would never get its error. Holders' word counts only while its own connection stands |
| more patience for a node that says it is swamped | it may freeze just after saying so, and the checks excuse only waits that they can see |

**Wrong guesses:**
- That fewer and smaller proofs would be enough. They changed almost nothing at 1,000 nodes until the introductions were held back.
- That a full handshake could excuse an owner as it does its node. A restart, a handshake and a cut then gave a late error.
- That an owner's silence could be worked out afresh at each tick. Once the owner was blamed, the time that its answers had spent behind payload counted against it again.
- That a link whose last answer was slow is a slow link. A thaw looks the same.
