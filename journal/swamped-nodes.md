# Nodes that are swamped, and not dead

**No longer stands:** [one failure detector](failure-detector.md) replaced these rules for judging a slow node on 2027-01-05. The limits on
dials and accepts in a round remain, as do unpadded frames and the rule for an idle upload slot.

Two kinds of load gave false deaths: a slow link under a crowd of readers, in the simulator, and too few cores under a cold cluster,
on real processes. Both are much rarer now. **Neither is gone.** All runs were on a machine that others kept very busy.
[Later work](blaming-an-owner.md) took up both again.

## A slow link under 1,000 readers
With a timeout of 2 s, the answers of a broadcast's source or owner waited behind its own traffic. The traces showed four causes.

| Cause | Now |
|---|---|
| A watcher whose piece took over two ticks lost its seat, so a slow source came to be sending to 40 at once | a seat is in use while its watcher waits for this node |
| A starving node asked the source again at every tick, and each answer named 15 others | every eighth tick, sooner only if it lacks neighbours, and seldom if the source is lagging |
| A search dropped each silent holder and asked it again, at every tick; and kept all that answered | each is asked once, and all but 16 are let go when one will do |
| A pong was padded to 128 bytes, so 1,000 readers cost 750 kB/s in proofs alone | only frames with pieces are padded: about 300 kB/s |

| Seeds of 1,000 nodes | Failures |
|---|---|
| before: 2999 to 99999, and 100999 to 299999 | 3 of 100, and 4 of 200, on links of up to 2.4 MiB/s |
| after (fa57e0c without the ambushes): 100999 to 299999, and 300999 to 599999 | 0 of 200, and **3 of 300** |

Those three (404999, 561999, 598999) have the owner on 108 to 177 kB/s. There, one answer to each reader takes about a timeout.
With every source slowed on purpose, ten seeds had 2 failures at 800 kB/s, both on top of a cut of 0.4 timeouts, and 6 at 300 kB/s.

- **Asking less often while questions are open** was tried, and gave a new false death in 4,000 seeds. An owner's excuse rests on open questions.
- **Proofs ahead of other traffic** was not built. The queue is in the network, among connections, where a node cannot reorder it.
- **Neighbours vouching for the source** was not built either. It would make the error late for a reader that alone is cut off.

## 600 cold nodes on 14 cores
`plasmid bench objects --cases idle` has each node dial all the others at once. It failed in both runs of the old code. A log of every dial
showed that a node there goes round once in about half a second, which is a tick, so whatever takes many rounds looks like silence.

| Change | Result |
|---|---|
| none | 11,509 links given up, and 18,414 dials timed out |
| a round reads every ready socket, not 256, and accepts 1,024, not 64; an abandoned dial replaces no link | 1,882 given up. Dialing 600 made a round of 4 s |
| 32 dials a round; a crossed dial is a proof of life; a first frame is read with its Proof | one run passed. At 800 nodes, peers were given up before they had been dialed |
| no silence is counted until the dial | 2 of 4 passed. One node went on flushing for 7 s, as each tick failed more dials |
| the network ticks once a round | one run, which failed: each tick's pings found another broken link |
| the sockets are polled after every flush | **4 of 4 passed**, and no link was dropped at more than 9 ticks of silence |

Going back to 64 accepts a round, at the fourth step, failed in both runs. 800 nodes failed at that step too, and were not run again.

**Still open:** `plasmid bench broadcast --receivers 500 --workers 1 --size 12MB --timeout 2s` on 14 cores gives `OwnerDied` without
a fault, in 1 of 3 runs before these changes and in 3 of 5 at the fourth step (one of them with 24 MB). In the one run that was logged, which passed, the owner's
node took a second over its 500 handshakes, as it has a thirty-sixth of the cores' time. With 64 accepts a round 1 of 3 failed, and with
256 events as well 0 of 2. Those counts cannot show whether longer rounds made it worse.

## Relays and sources that fail
`plasmid bench broadcast --workers 1 --faults ...`, in seconds, one run each on 14 cores at the fourth step:

| | Clean | 5% killed | 5% frozen | Source killed, frozen halfway | The same once one has it whole |
|---|---|---|---|---|---|
| 500 nodes, 24 MB, default timeout | 4.44, 3.29 | 3.44 | 5.54 | all `ObjectLost` 8.2 s later; not run | 4.05, 7.01 |
| 250 nodes, 48 MB, `--timeout 2s` | 4.95 | 4.87 | 4.61 | all `ObjectLost` 1.65 and 1.59 s later | not run |
