# One machine that has all but lost its network fails its own reads, and holds up the whole job

This is neither traced nor reproduced, so it has no test and no entry among the bugs.

**How it showed.** Twice in [14 pairs of runs on 600 nodes](../real-machines.md#the-answers), both at d3eccc58 and on one set of virtual machines.

| Run | What happened |
|---|---|
| A wave with notice | Four gathers raised `ObjectLost` after 71 to 123 s, all on one machine. Its producer had neither finished nor raised when the benchmark gave up after 200 s, so no task anywhere had all its arguments |
| A calm run at the full load | Five gathers raised `ObjectLost` after 63 s, all on another machine. The job took 158 s, where earlier ones took 59 to 76 |

The errors said that holders "did not answer within the timeout". Each time, that machine's nodes timed out to dozens of peers, and the other nodes logged it as unreachable 2,264 and 1,458 times. Connections kept coming back, so it was never plainly cut off.

**Cause.** Unknown. The hypervisor took over half of the cores of some such machines, whose traffic goes through tunnels on those cores. That would give [a queue of seconds](../bugs/transfer-too-slow-for-its-crowd.md).
We did not measure that machine's link, so we cannot rule out that the nodes' own retries kept it jammed, or that a change since 6085b249 is to blame.

**What to do.** The failed gathers' objects were not shown to be lost. A runtime should run a late task again on another machine, and stop the node that all others report.

**To reproduce it,** `plasmid bench wave --writes --variant slow` comes nearest, but slows a task's node and no producer's.
