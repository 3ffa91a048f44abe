# Where the time goes in the job at full size

2027-01-10, at 773a9b69. This answers the first of [the questions for version 3](real-machines.md#the-questions-for-version-3).

**The job lasts as long as its slowest machine needs to take in the index. The other machines mostly wait for the slowest home.**

## The runs
The job was `larkspur` with the defaults: encrypted, and in a job with two copies. **We asked for 600 machines, and the pool gave 500 at most.** So 416 tasks each read a 3 GB index and 4,000 arguments, and 83 producers made 1,664,000 arguments, of 62.5 GB.

    plasmid bench job --profile larkspur --runs 1 --mode cold --timeline --against tcp \
        --hosts hosts --secret-file secret --rank $RANK

The machines were virtual, with two cores and 8 GiB each. Their traffic went through tunnels that use those cores, and they shared their hosts with strangers.
Just before run 1, all sent bare TCP round a ring at once. The median machine received 1,270 Mbit/s, the slowest tenth under 777, and the slowest 287. A machine's speed also changes from minute to minute.
Runs 1 and 2 had the links as they were, and in run 3 each was capped at 300 Mbit/s. The three differ in their seeds. No call failed, no node warned on the clock, and all 1.31 TB of each run were right.

## The table
**The limit** is [the wire limit](../docs/benchmarks.md#the-number): the busiest task's link must take in 3.41 GB. Without a cap the links differ, so we count it twice: at the ring's rate into the machine that came last, and at the median rate.

| | Run 1 | Run 2 | Run 3, capped |
|---|--:|--:|--:|
| **The job, s** | **74.4** | **68.2** | **217.2** |
| The limit: for the last machine's 455 Mbit/s, or for the cap | 60.0 | 60.0 | 91.1 |
| **Over the limit** | **1.24** | **1.14** | **2.39** |
| The limit if all had the median rate, and the job over that | 21.5, 3.5 | 21.5, 3.2 | |
| The same bytes over bare TCP, in clear text with one copy: half, the last | | 25.2, 89.1 | |
| *Half, 90% and the last of the machines had finished, s* | | | |
| Holding the index | 23.9, 29.7, 74.4 | 24.9, 32.3, 68.2 | 103.5, 107.1, 217.2 |
| Scattering | 30.7, 34.0, 34.4 | 24.7, 26.1, 28.5 | 90.9, 94.5, 100.3 |
| Gathering | 34.1, 34.4, 34.5 | 28.3, 28.5, 28.5 | 100.2, 100.4, 100.4 |
| The whole task | 34.1, 34.4, 74.4 | 28.3, 32.3, 68.2 | 103.5, 107.1, 217.2 |
| **The long tail, s** | **40.0** | **35.9** | **110.1** |
| *Single calls: the typical one, and the slowest 1%, s* | | | |
| A scatter of up to 4,000 arguments | 5.3, 11.6 | 4.1, 10.2 | 16.3, 29.8 |
| A gather of the refs that have come, 18 to 36 on average | 0.04, 1.5 | 0.06, 1.2 | 0.12, 1.8 |
| *Until 90% of the tasks were done: tasks, producers* | | | |
| Computing, % of the time | 8, 3 | 8, 2 | 2, 1 |
| Sending or receiving at the cap | no cap | no cap | 87, 13 |
| On disk | 0, 0 | 0, 0 | 0, 0 |
| Waiting: tasks for producers, and producers for homes | 91, 84 | 80, 74 | 8, 71 |
| Waiting for the index alone, or for an argument's holder | 0, 0 | 1, 0 | 0, 0 |
| Done, and serving others | 1, 12 | 11, 24 | 3, 15 |
| The node and the worker, % of the cores | 10, 6 | 10, 6 | 6, 5 |
| The rest of the machine, mostly the tunnels | 38, 20 | 38, 19 | 24, 18 |
| Taken by the hypervisor | 16, 14 | 18, 12 | 13, 11 |
| Idle | 36, 60 | 34, 62 | 57, 67 |
| Mean Mbit/s: received by tasks, sent by producers | 783, 216 | 827, 229 | 255, 74 |
| *The last machine, until it had finished* | | | |
| Its rank | 67 | 67 | 41 |
| Taken by the hypervisor, and idle, % of its cores | 59, 13 | 56, 13 | 64, 9 |
| Mbit/s received, and sent | 358, 51 | 388, 57 | 123, 12 |

Each host samples its kernel's counters four times a second. A step counts as computing if 85% of the cores were busy or taken, and as sending if the link was at 85% of its cap. Otherwise it counts as waiting for the worker's first unfinished phase.
Without a cap no step can count as sending, so tasks that "wait for producers" in runs 1 and 2 were also taking in the index until about 24 s.

## Why the last were last
**They were slower machines.** A task's time for the index follows the share of its cores that the hypervisor took, with a correlation of 0.84 and 0.85 in the runs without a cap. The median machine lost 13%, and the last ones about 60%.
They had no more work than others, and less: they received 3.3 GB against a median of 3.4, since homes sent their second copies elsewhere, and they relayed a sixth of the usual share or less. There was no fault.
In run 3, one machine that had carried 1,560 Mbit/s in the ring fell to 123, with 9% of its cores idle. We did not measure bare TCP there at that time. The other 415 tasks were done by 136 s, and 90% within 1.18 times the limit.

A store cannot move that work, since the task on that machine needs the index there. Its runtime can, by running the task again elsewhere.

## What is left to gain
**The slowest home holds up everybody.** A scatter returns when its last home has answered, each call names nearly every node, and each task needs something of nearly every call. So all tasks finish their gathers within 0.5 s of each other, and producers use a sixth of their links.
On 100 machines with six nodes each, a 99 MB index and 2 million arguments, that was the whole job: 84 s with 70% of the cores idle, and every machine at the 230 Mbit/s of the slowest. That one had to send 0.75 GB, and sent 2.2, since it also forwarded its second copies and served its readers.

| Way | What it could gain here |
|---|---|
| Put a slow home's arguments elsewhere | The job's definition forbids it in a calm run. It is done for [a home that stalls](passing-over.md) |
| A slow home takes in arguments before the index | Up to 10 s for the median task in run 1, and nothing for the last |
| Readers and second copies avoid a slow home's uplink | Most in a warm run, where that link is the limit |

## Wrong guesses
- **That the nodes' own work would show.** They used a tenth of the cores, or 2.4 to 2.5 CPU seconds for each GB without a cap.
- **That a cap would make the machines alike.** It gave the longest tail of the three runs.
- **That the opening burst would be the risk,** when 500 machines first dial each other. It gave no error and no warning.
