# Blaming an owner, and answering a crowd

**No longer stands:** [one failure detector](failure-detector.md) replaced `OwnerSilence`, `Pongs`, `Renewed` and the `Lobby` on 2027-01-05.

## The problem
[Swamped nodes](swamped-nodes.md) left false `OwnerDied` errors: 2 in 100,000 simulated seeds, and on real processes with
`plasmid bench broadcast --receivers 500 --workers 1 --size 12MB --timeout 2s` on 14 cores, where 1 of 5 new runs failed, for 499 readers at once.

A log of each round of the owner's node showed that it had about 20 ms of processor time in 600, and that writing one packet to each of 500
readers took it up to 579 ms. A proof of the owner took two such rounds: one for the pongs, and one for the owner's answers. Readers had
heard from the node 1 to 4 ticks before, and from the owner 9 to 14.

The simulator's traces showed the same order of events on slow links. A pong came first, the link then counted as sound, and the owner was
blamed for an answer that was one packet behind. At 1,000 nodes, proofs were not even most of the load. In one trace the owner's node wrote
about 280 kB of them, 240 kB of holders' lists, and 700 kB of introductions.

## What was built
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
| Watches are answered in batches, each followed by a ping (`Lobby`) | a queue in the network cannot be reordered, so it must not form. A batch is 670 at the default timeout |

## Runs
Natural seeds fail too seldom to compare designs. So a change to the simulator, which was not kept, slowed the source or the owner of every
broadcast to between 100 KiB/s and 2 MiB/s, with a timeout of 2 s, and added up to two cuts or pauses of that node.

| Code | False errors, 8 to 40 nodes | False errors, 1,000 nodes |
|---|---|---|
| before | 7 of 5,000 | 28 of 80, and 83 of 200 |
| a pong shares the packet of whatever is sent next; `Renewed` | 2 of 3,000 | not run |
| blame by evidence | 0 of 5,000, and 2 late, as before | 5 of 30, where there had been 6 |
| no needless search; a source that is known to be slow is spared | not run | 24 of 80 |
| it is spared when a neighbour leaves, too; any answer limits silence to ten ticks | not run | 14 of 80 |
| the `Lobby`, and asking less often | not run | 11 of 80, and 1 late |
| parts of frames count; a reader in the `Lobby` keeps its hope | not run | 5 of the 14 seeds that were run again |

The last row counted a part of a frame as an answer. That made 5 of 4,000 seeds late, since a peer's own requests arrive over a
one-way cut, so it now only limits silence to ten ticks. The table was not run again after that, and the true figure may be nearer to the row above.

Seeds 4246, 73999, 404999, 561999 and 598999 failed before the change, and pass on e6a55ac with it applied. At 064336a,
`simulate --seeds 100000` had no false error, but two late ones (51801, 93834). In the first, a peer's own requests came over a one-way cut
on a new connection, whose first ping had left long after the cut began. Since ff82c8c bytes count only once a connection has brought an answer, and all 100,000 pass there.

**The real processes are not mended.** At 064336a, 2 of 4 runs on 14 cores gave `OwnerDied`, to 8 and to 404 readers. Those runs were not logged. A guess: the
owner's node is too slow over its 500 handshakes, which now earn an owner less time than they did.

## Relays and sources that fail
`plasmid bench broadcast --workers 1 --size 24MB --timeout 2s --faults ...` at 064336a, with 500 receivers on 32 cores, one run each:

| Case | Struck at | Seconds | Outcome |
|---|---|---|---|
| clean | | 2.63, 2.49 | 500 ok |
| 5% of relays killed, frozen | 1.07, 1.04 | 2.78, 2.66 | 475 ok in each |
| source killed, frozen, with `--at whole` | 2.52, 2.66 | 2.54, 3.49 | 500 ok in each |
| source killed halfway | 0.98 | 2.67 | 500 `ObjectLost`, within 1.69 s |

`--at whole` strikes when the first receiver has finished, which is later than when the swarm first holds every block.

## What is left
A proof is still a frame of 56 bytes to each reader. A link that cannot carry one to all of them in about three ticks has no time left
for a cut of half a timeout, and under a few hundred kB/s 1,000 readers with a timeout of 2 s can still get a false error.

| Not built | Why not |
|---|---|
| proofs of 32 or 24 bytes | TCP adds 66 to each, so it would help only in the simulator |
| proofs that spread through the swarm | a reader that alone is cut off would never get its error. Holders' word counts only while its own connection stands |
| more patience for a node that says it is swamped | it may freeze just after saying so, and the checks excuse only waits that they can see |

## Wrong guesses
- That fewer and smaller proofs would be enough. They changed almost nothing at 1,000 nodes until the introductions were held back.
- That a full handshake could excuse an owner as it does its node. A restart, a handshake and a cut then gave a late error.
- That an owner's silence could be worked out afresh at each tick. Once it was blamed, the time that its answers had spent behind payload came back.
- That a link whose last answer was slow is a slow link. A thaw looks the same.
