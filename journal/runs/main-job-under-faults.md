# The main job on 600 nodes, under faults

**No run gave wrong bytes, a changed view, a crash, a call that never ended, or memory that was not given back.**
**Runs that were starved of CPU gave false and late errors, even with no fault.** A node needs over 1% of a core to answer 500 new readers in time.

These are all the runs of [`plasmid bench storm`](../../docs/fault-test.md#the-main-job-under-faults) on 600 nodes, with links of 100 Mbit/s and the default timeout `T` of 10 s.
In seeds 1 to 6, the machine's 32 cores were shared with builds and other tests, and the kernel gave each run the same share as any one of those.

| Seed | Commit | Index, and arguments a task | Cores that the run got | Faults | Result |
|---|---|---|---|---|---|
| 1 | cf3ea7a | 96 MB, 128 | not measured; the machine was otherwise nearly idle at first | 194 | 3 `StoreFull` in `harsh`, from [the test's own stores](#the-stores-of-the-first-run-were-too-small). Nothing else |
| 2 | cf3ea7a | 96 MB, 128 | not measured; 4 GB of memory were left | 0 | `calm` had 812 noisy findings. The next round found too little memory to start |
| 3 | cf3ea7a | 48 MB, 128 | 6 to 8 | 193 | 1,604 noisy findings and 64 late gathers |
| 4 | 61ce796 | 16 MB, 24 | 3 to 5 | 195 | `brief` and `headless` had no finding. `calm` and `harsh` had 2,279 noisy ones |
| 5 | 0ab46cf | 16 MB, 24 | 4 to 6 | 192 | `brief` and `headless` had no finding. `calm` and `harsh` had 1,041 noisy ones |
| 6 | 0ab46cf | 48 MB, 128 | 5 to 7 | 0 judged | `calm` had 958 noisy findings, and [took four times as long as at seed 3](#a-starved-job-can-do-three-times-the-work). The run was stopped in its second round, for want of time |
| 11 | 33be5b7c | 48 MB, 128 | most of the 32 | 193 | **passed all four rounds**, in 162 s |
| 12 | 943977c4 | 48 MB, 128 | most of the 32 | 195 | **passed all four rounds**, in 162 s |

    .venv/bin/plasmid bench storm --seed 1
    .venv/bin/plasmid bench storm --seed 3 --index 48MB
    .venv/bin/plasmid bench storm --seed 4 --index 16MB --arguments 24

Only seeds 11 and 12 had a machine with most of its cores free, and their processes had a higher priority than the others there. Seed 11's faults were 50 kills, 67 pauses and 76 cuts.

## Seed 1
The counts are of objects, and include second tries and the audit. The run's stalls were recorded on the wrong clock, so they excused nothing.

| | `calm` | `brief` | `harsh` | `headless` |
|---|---|---|---|---|
| Kills, pauses and cuts | none | 0, 30, 31 | 39, 15, 18 | 17, 21, 23 |
| Gave the right bytes | 129,000 | 129,000 | 124,030 | 125,734 |
| Errors with a cause | 0 | 2 | 12,307 | 9,183 |
| Errors without one | 0 | 0 | 125 | 0 |
| Longest scatter | 23.6 s | 23.8 s | 36.6 s | 40.4 s |
| Until all 600 stores were seen empty | 0.8 s | 0.7 s | 0.9 s | 1.4 s |

In the two errors of `brief`, a reader's cut overlapped the driver's pause, so that the driver was silent to it for over `0.7 T`.
The rule for late scatters and gathers was added after this run, and finds nothing in the records of `harsh` and `headless`.

### The stores of the first run were too small
Two tasks could not get the index, and one could not gather, because further copies had taken up to 90 of their stores' 120 MiB.
The index filled the other tasks' stores to over three quarters, so those nodes [declined further copies](../../docs/durability.md#how-it-works). The three had been cut off or restarted, had no index yet, and took what the others declined.
That is the documented rule, and the error named the cause. The test now gives each store a third more. A cluster whose stores are mostly pinned can still meet this.

## False errors when the machine is starved
In seeds 2 to 6, the busy nodes waited for a core about 90% of the time, among some 400 runnable processes. Readers then got `OwnerDied` for the driver and the producers, or rarely `ObjectLost`,
and scatters got `NodeUnreachable`, for a destination or for their own node. One fault-free run of the benchmark [had failed in the same way](cost-of-1.1.md).
The 64 late gathers of seed 3 count as noisy too, now that the stalls of their owners and holders are counted. In the four that were traced, the sound objects' owners waited for a core 90% of the time.

To find the limit, 500 readers got one object of 1 MB from a node that a cgroup held to a steady share of one core. All connections were new.

| The source's share of a core | Result at 61ce796 | Connections accepted | Result at 9be3935 | Connections accepted |
|---|---|---|---|---|
| 100% | all served, with 0.19 s of its CPU | 505 | | |
| 4% | all served | 1,001 | | |
| 2% | all served | 1,186 | all served | 1,009 |
| 1.5% | | | all served | 1,111 |
| 1% | 500 `OwnerDied` | 1,421 | 500 `OwnerDied` | 1,007 |

At 1%, the source has 0.1 s of CPU in a timeout, which is half of what the whole job takes. Three to seven cores among 400 processes give about that share.
So the cause is mostly the machine's. Plasmid adds to it: readers open a probe link to a node that lags, which doubles that node's handshakes.
This is [a node that is too slow for its crowd](../bugs/transfer-too-slow-for-its-crowd.md), with the CPU in place of the link.

### A starved job can do three times the work
At seed 6, the round without faults took 260 s and some 1,500 s of CPU. At seed 3, with the same job and about as many cores, it took 59 s and 500 s of CPU.
Most scatters of two copies lasted for 160 to 190 s, and then ended. In `harsh` at seed 3 they had lasted for some 150 s too, so the slow state is older than 0ab46cf.
Probes and dials may feed on the delay that they cause. That was not traced, and two runs cannot show whether the changes after cf3ea7a made it more likely.
