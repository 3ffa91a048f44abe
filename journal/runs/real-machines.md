# Runs on separate machines

These belong to [the record on real machines](../real-machines.md), which has the command. They are in the order in which they ran.

The machines are virtual, with 2 cores, 8 GiB of memory and 4 GiB of `/dev/shm`, and their processors may differ twofold. Links are capped at 200 Mbit/s each way, use BBR, and carry packets of up to 60,000 bytes.
Traffic goes through tunnels that use the same two cores. Unless a section says otherwise, each figure is one cold run with the default `--timeout`, and every byte was right.

## 30 machines, at 8c81aa7
This is before the swarm's tuning (4839297).

| Load | Seconds | Wire limit | Time / wire limit | p50 wait | p99 wait | CPU s/GB |
|---|---|---|---|---|---|---|
| `--scale 0.1` | 15.26 | 13.22 | 1.15 | 14.15 | 15.22 | 17.9 |
| 3 GB to 25 tasks, 100,000 arguments | 153.63 | 131.16 | **1.17** | 145.61 | 153.61 | 10.3 |

In the full run all 78.7 GB were right, and no node logged a warning.
- Scatters ended at 60 s and gathers at 66 s. The index set the time: the first task had it at 142 s.
- The source's link was full almost to the end, and carried 3.55 GB with headers and arguments. The
  median task received 172 to 184 Mbit/s.
- Of 808 CPU seconds, the nodes spent 70 and the workers 5: 0.95 for each GB. The rest is the machines'
  other work, which includes the tunnels and our sampling of counters; we did not split it further.
- The links are not quite even. Bare TCP round a ring for 10 s gave a median of 197 Mbit/s, but three
  of the 30 got 109 to 127.

**A machine destroyed on the clock** (a producer, `--scale 0.2`): the other 29 had all ended with
status 1 about 13 s later. The report was the other producers' `NodeUnreachable`, with its address.

## 30 machines again, at a93452e
The broadcast is now on rings. The delay was added to all that each machine sends, which took the shortest round trips from 1.1 to 5.2 ms.

| Load | Seconds | Wire limit | Time / wire limit | p50 wait | p99 wait | CPU s/GB | The nodes' and workers' part |
|---|---|---|---|---|---|---|---|
| `--scale 0.02` | 3.73 | 2.71 | 1.38 | 3.59 | 3.73 | 17.1 | 2.0 |
| `--scale 0.2`, 2 ms added each way | 35.21 | 26.30 | **1.34** | 30.42 | 34.84 | 16.2 | 1.4 |
| `--scale 0.2` | 34.62 | 26.30 | **1.32** | 30.00 | 34.15 | 16.5 | 1.4 |

No node logged a warning. The delay cost under 2%, which one pair of runs cannot tell from noise.

This is worse than the 1.15 and 1.17 above, but the scales and the machines differ, so only the next section shows a regression. The median task waited 1.14 and 1.16 times the limit, and a few stragglers set the time.
The interfaces' counters, read every 3 s, show that their links had room:

| Run | Task | Had the index at | Mbit/s received in mid-run | Once most others were done |
|---|---|---|---|---|
| no delay | the median | 30.0 s | 169 to 180 | |
| no delay | rank 13 | 34.6 s | 137 to 147 | 180 |
| 2 ms | the median | 30.4 s | 164 to 172 | |
| 2 ms | rank 12 | 35.2 s | 128 to 132 | 190 to 199 |

The last four tasks of the two runs have no rank in common. So any node can be fed a fifth less than the others for a whole broadcast.

## Three commits, interleaved
Three rounds with `--scale 0.2`, on one set of 30 machines. The wire limit is 26.30 s.

| Commit | Time / wire limit | The median task's wait, s | Last gather done, s | CPU s/GB | The nodes' and workers' part |
|---|---|---|---|---|---|
| 8c81aa7, a random graph | **1.19, 1.16, 1.14** | 28.4, 28.1, 27.7 | 11.2, 11.2, 11.4 | 20.7 | 2.8 |
| a844a6d, rings | 1.27, 1.27, 1.27 | 29.3, 29.6, 29.3 | 12.8, 12.9, 12.9 | 15.1 | 1.5 |
| aca120a, with [shares by latency](../rings.md) | **1.31, 1.41, 1.30** | 29.9, 29.5, 29.7 | 10.9, 11.0, 10.9 | 15.1 | 1.6 |
| aca120a, 2 ms added each way, once | 1.37 | 30.4 | 11.0 | 16.1 | 1.7 |

Each commit's best run is worse than the worst of the one before. Much else changed between them, so this alone does not name the cause. The run with delay lies within the spread of those without.

The stragglers differ from run to run. These are the interfaces' counters in Mbit/s from 14 to 25 s, when only the index moves, as ranges over the three runs:

| Commit | The median task received, and sent | The last three received, and sent | Correlation of a task's wait with what it sent |
|---|---|---|---|
| 8c81aa7 | 186 to 195, 190 to 194 | 166 to 178, 110 to 144 | -0.72 to -0.87 |
| a844a6d | 179 to 183, 169 to 173 | 148 to 155, 180 to 189 | +0.60 to +0.73 |
| aca120a | 176 to 180, 162 to 166 | 129 to 145, 178 to 189 | +0.75 to +0.84 |

The nodes that finished last were now those that sent most, where they used to send least. They received at the full 200 Mbit/s once the others were done. [The cause](../real-machines.md#the-regression-that-only-real-machines-showed) was the sleep between rounds,
which was zero on fast links, and up to 20 ms at each end of every round trip on these.

## 160 machines, at aca120a
There are 133 tasks and 26 producers.

| Load | Seconds | Wire limit | Time / wire limit | p50 wait | p99 wait | CPU s/GB | The nodes' and workers' part |
|---|---|---|---|---|---|---|---|
| 3 GB to each task, 532,000 arguments, cold | 157.48 | 131.45 | **1.20** | 151.42 | 156.69 | 19.0 | 1.7 |
| `--scale 0.3`, warm | 15.27 | 10.99 | 1.39 | 14.59 | 14.99 | 91.3 | 8.8 |

All 419 GB and 126 GB were right. Nothing broke, and no node logged a warning. The full load was not run warm.
- In the cold run scatters ended at 64.0 s and gathers at 64.6 s. The index set the time: the first task had it at 141 s.
- The source's link carried 3.50 GB. Once the arguments were done, the median task received 175 Mbit/s.
- The last three tasks again sent more than the median (184 against 176 Mbit/s), but ended only 4% after it.
- No node had more than 4.1 MB of private memory at the end.
- In the warm run the median producer was done at 10.9 s and the last at 14.5 s, and every task waited for that one.

## 600 hosts on one machine
To try the benchmark's own coordination at full width, we ran 600 copies of the command on loopback
with `--scale 0.003`. At 8c81aa7 that took 6.9 s on the clock, and all 4.72 GB were right. At 8d9f4e4,
on an overloaded machine, starting up used nearly all of the 120 s that we had allowed, and the run
was cut off unfinished. The same load in the one-machine form then passed twice, in 4.8 and 5.7 s.

## 30 machines, after the redesign
Failure handling and the swarm were redesigned after c6586bb. These runs have `--scale 0.2` and a wire
limit of 26.30 s. Each commit's runs were interleaved with those of c6586bb on one set of machines. Every byte was right.

| Machines | Commit | Time / wire limit | The median task's wait, s | Sent by the source, MB |
|---|---|---|---|---|
| First set | c6586bb | 1.28, 1.22, 1.30 | 30.5, 30.1, 28.4 | 771, 744, 755 |
| | 210dc49 | **1.15, 1.14, 1.18** | 28.6, 27.9, 28.6 | 736, 708, 733 |
| Second set | c6586bb | 1.18, 1.20, 1.21 | 28.5, 29.1, 29.5 | 725, 734, 733 |
| | ebf0812 | **1.15, 1.15, 1.14** | 28.1, 27.9, 28.2 | 714, 718, 706 |

The goal of 1.15 is met with no margin. The sets differ, so these runs do not rank 210dc49 against ebf0812.
While only the index moves, the median task sends 192 to 196 Mbit/s, where it sent 163 to 183 at c6586bb. The last three tasks still send at the
cap, receive only 158 to 178 Mbit/s, and end up to 2.4 s after the median. We have not tested the guess that their requests queue behind their uploads.

`--fault cut-relay` adds a run in which one relay is cut off a third of the way into the index. The cut cost nothing that one pair of runs can show:

| Commit | Load | Wire limit, s | Clean, s | Relay cut off, s |
|---|---|---|---|---|
| 210dc49 | 3 GB, 4,000 arguments a task | 130.77 | 140.74 (**1.08**) | 140.00 (1.07) |
| ebf0812 | `--scale 0.2` | about 26 | 30.89 (1.18) | 29.88 (1.14) |

## The fault test on 20 machines, after the redesign
The links were not capped. Each cell is one round of 60 s, run as [the document](../../docs/fault-test.md) describes.

| Commit | Ample, seed 1 | `--scarce`, seed 2 | `--bad-disks`, seed 3 | Longest call |
|---|---|---|---|---|
| 210dc49 | 159 faults, no violation | 186, none | 182, **one violation** | `3.4 T` |
| ebf0812 | 159 faults, no violation | 187, none | 181, none | `2.9 T` |

No error with a deadline came later than `0.9 T`. In the violation, a scatter's only copy became unreadable while the node chosen for the second copy
was frozen. The call raised `NodeUnreachable` about that node, where 6a promises `ObjectLost`, because the owner had not recorded that a disk failed.
13cbb31 fixes that, with a unit test. The case is a race, so the clean round at ebf0812 adds little evidence.

## 256 machines, at ebf0812
There are 42 producers, 212 tasks and one more node that only relays.
Each task gets the 3 GB index and 4,000 arguments. The wire limit is 131.56 s. **One run each**, cold, in this order:

| Run | Seconds | Time / wire limit | p50 wait | p99 wait | Last gather done, s | Sent by the source, GB |
|---|---|---|---|---|---|---|
| Clean | 180.12 | **1.37** | 180.08 | 180.11 | 60.4 | 4.50 |
| The relay cut off at 40 s | 148.55 | **1.13** | 141.17 | 147.06 | 67.2 | 3.51 |

All 668 GB were right in each run, and no call failed. The only warnings on the clock were about the relay that was cut off, or came from it.
The clean run is worse than the 1.20 on 160 machines, and because of it this pair cannot say what the cut costs. It met [dead ends at the source](../real-machines.md#dead-ends-at-the-source).

Earlier runs of the fault test on separate machines are with [its other runs](fault-test.md).

## The fault test on 20 machines, at e5dea2e
Each row is one round of 60 s with `--timeout 2s`, on links that were not capped. No round had a violation.

| Options | Seed | Faults | Calls | Latest error with a deadline, s | Longest call, s |
|---|---|---|---|---|---|
| | 1 | 159 | 148,990 | 1.81 | 5.05 |
| `--scarce` | 2 | 186 | 138,464 | 1.80 | 5.11 |
| `--bad-disks` | 3 | 182 | 136,991 | 1.80 | 5.28 |
| `--encrypt` | 4 | 183 | 150,989 | 1.81 | 4.76 |
