# The main job also runs on separate machines, started by any launcher

2027-01-04, revisited on 2027-01-05 and 2027-01-08. **Stands.**

**The job has never run on 600 machines.** The most is [500 virtual ones, with version 3](time-at-full-size.md). Version 1 ran on 256, where one run took 1.37 times the [wire limit](README.md#terms) and showed [a flaw in the swarm](#dead-ends-at-the-source). With that fixed, three full runs on 254 machines took 1.12, 1.11 and 1.12.

## The problem
Every figure came from one machine, where hundreds of nodes share 32 cores and have no real network between them. The benchmark could not leave that machine, because it forked its workers and spoke to them through pipes.

## The options
These were chosen by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Who starts the hosts? | Any launcher; all run the same command | A daemon that runs what it is sent: a remote shell to be secured |
| The workload | Every host draws it from the seed; rank 0 sends only the key of the bytes | Sending 2 million rows to each |
| Refs | A connection from each producer to each task, 49,500 at full size | A relay: 210 MB through one link is 8 s at 200 Mbit/s, on the clock |
| The start | Rank 0 names a moment, and each host converts it by the fastest of five round trips | "Go" on receipt, which hides a late message; wall clocks, which need not agree |
| A silent host | TCP keepalive, and a deadline for each step | Heartbeats, which need a thread in a process that forks |

## The decision
Every host runs the same command:

    plasmid bench job --profile larkspur --rate 200Mbit --runs 1 --mode cold \
        --hosts hosts --secret-file secret --rank $RANK --node-log node.log --json result.json

Our machines were virtual, with 2 cores and links capped at 200 Mbit/s. No run gave a wrong byte or a false error. [The runs](runs/real-machines.md) have every figure, and the fault test on 20 machines. At the full load of 3 GB and 4,000 arguments for each task, in single runs:

| Machines | Commit | Seconds | Wire limit, s | Time / wire limit |
|---|---|---|---|---|
| 30 | 8c81aa7 | 153.63 | 131.16 | 1.17 |
| 160 | aca120a | 157.48 | 131.45 | 1.20 |
| 30 | 210dc49 | 140.74 | 130.77 | 1.08 |
| 256 | ebf0812 | 180.12 | 131.56 | **1.37** |
| 256, with a relay cut off at 40 s | ebf0812 | 148.55 | 131.56 | 1.13 |
| 254, three runs | e5dea2e | 147.39, 145.51, 146.89 | 131.43 | **1.12, 1.11, 1.12** |

### The regression that only real machines showed
While the job got faster on one machine, it got slower on 30. These are three interleaved runs at a fifth of the load:

| Commit | Time / wire limit |
|---|---|
| 8c81aa7, a random graph | **1.19, 1.16, 1.14** |
| a844a6d, [rings](rings.md) | 1.27, 1.27, 1.27 |
| aca120a, with shares by latency | 1.31, 1.41, 1.30 |

A throwaway build of aca120a then changed one thing at a time, on a new set of 30 machines:

| Change | Time / wire limit | The median task's wait, s |
|---|---|---|
| none | 1.36 | 29.5 |
| **no sleep between rounds** (`Transfer::time_to_spare` gives zero) | **1.16, 1.16** | 27.9, 28.5 |
| no sleep, and even shares | 1.12 | 27.3 |
| even shares | 1.36, 1.47 | 29.3, 29.1 |
| the sender's window halved | 1.50, 1.49 | 35.9, 35.4 |
| 18 pieces in the receiver's window | 1.27 | 30.3 |

The cause was [the sleep between rounds](swarm-cost.md), which we had tuned with a thousand nodes on one machine, and have since removed. After the redesign, a fifth of the load took 1.15, 1.15 and 1.14 at ebf0812, which meets the goal of 1.15 with no margin.
Whether shares by latency still help without the sleep needs more than one run.

### Dead ends at the source
The source shows each block to one of its eight subscribers, and relies on that node to pass it on. In the slow run on 256 machines, the interfaces' counters from 65 to 115 s show two tasks that sent nothing at all.
They received 175 and 168 Mbit/s while every other task received 142 or 143, and their surplus of 59 Mbit/s is what the swarm lacked of the source's 200.

We conclude that both had an upload slot at the source and no subscribers of their own, so the source had to send their blocks again at the end. That wasted 30% of its link. The other 210 tasks finished within 0.1 s of each other, and processors were about 23% busy.

The first nodes to ask get the source's slots, and are also introduced to many others in the opening burst. Their own slots fill, their true neighbours on the rings are turned away and never ask again,
and the early subscribers later leave.

We tried a throwaway rule: a node that relays feed, but that has no subscribers, stops asking the source for blocks. These runs have `--scale 0.1 --arguments 0` on the same machines, and were not interleaved:

| Build | Time / wire limit | Runs with a task that sent nothing |
|---|---|---|
| ebf0812 | 1.23, 1.17, 1.16, 1.17 | 0 of 4 |
| with the rule | 1.17, 1.21, 1.19, 1.21 | 0 of 4 |

The flaw did not recur, so **the rule is unproven and was not kept**. Dead ends appeared in one of the six runs of ebf0812 on 256 machines, and in none on 30.

The simulator then reproduced them, in a throwaway scenario: 255 readers ask for 24 MiB within 1 ms, on links of 200 Mbit/s. The table gives what the least busy reader had sent after 90% of the wire limit, as a share of the object. The median reader had sent 0.75.

| Rule | Seeds | The least busy reader | Time / wire limit |
|---|---|---|---|
| First come, first served | 8 | **0.00** to 0.59, and under 0.5 in six seeds | 1.21 to 1.23 |
| **A neighbour on the rings takes a stranger's slot** (c9fa075) | 13 | **0.52** to 0.59 | 1.19 to 1.21 |
| That, and a relay subscribes to its neighbour even if it has 16 sources | 13 | 0.50 to 0.59 | 1.19 to 1.21 |

So the wrong rule was that slots go to the first comers, and the throwaway rule had only treated the symptom. In the three runs on 254 machines, all 665 GB were right, and no task sent less than 2.5 GB. Three clean runs alone would prove little about a flaw that struck one run in six, so the simulator is the stronger evidence.
On 30 machines the fix changes nothing, as expected: 1.15, 1.17 and 1.16 at e5dea2e, interleaved with 1.15, 1.14 and 1.17 at add3ed6.

### What is not known
**Extrapolated, not measured:** on 600 machines we expect about 1.15 times the wire limit. That rests on three full runs on 254 machines at 200 Mbit/s, a fiftieth of the lab's rate.

We have never run 3 GB to 500 real nodes, or the default `--timeout` while 600 machines all dial each other for the first time.

## The question for version 2
On one machine, 600 nodes share 32 cores, so a slow or failed run cannot be told from a starved one. With a core for each node, do 600 nodes finish the lab's 2 million arguments with no false error? And what does a wave of a tenth of the machines cost them?

That takes 600 cores. We use 100 machines with six nodes each, so that a tenth is ten whole machines. Ten small machines first show that the build starts there and that a victim can cut itself off.

The first runs showed [a congested node](congestion.md), which one machine can only imitate. So a second set of machines is to show whether the fix holds where the fault was found.

### The answer
**The job finished with no error in all 11 runs. A wave failed no task in five of six runs after the fix, and failed 4 of 450 tasks in the sixth.** No byte was wrong in any run.

The machines were virtual, with 6 cores each, and their traffic went through tunnels that use those cores. On the second set, the host stole 21% of the median machine's time, and 61% of the worst one's. So a node had less than a core.
On the first set, bare TCP took 9.0 s on the median machine, and 10.3 s on the last, to send 1.5 GB from each to all others. A machine sends as much in arguments of the lab's sizes, in two steps, with the index on top.

| The job: 500 tasks, 2 million arguments | Seconds at 4c9226b7 | Seconds at 8907509f, on other machines |
|---|---|---|
| `crumbs` | 8.9, 12.6, 8.8 | 9.7, 7.7, 7.1 |
| The lab's sizes (75 GB) and a 300 MB index | 29.5 | |
| The same, encrypted | 30.8 | 22.8, 24.2, 24.7 |

The slowest producer sets the time. At 8907509f the median one ended after 17 s, and the last gather came 0.01 s after the last scatter. Nodes and workers used about two fifths of the machines' busy time when encrypted, and a quarter otherwise.

The waves are `plasmid bench wave --scale 0.33 --arguments 4000`, with arguments of the lab's sizes. Ten machines go, and 450 tasks survive.

| Commit | Wave | Wait in seconds, and the calm run's | Later reads, likewise | Tasks that failed |
|---|---|---|---|---|
| 4c9226b7 | Silent | 91.8, 25.4 | 7.6, 13.3 | **438** |
| | With notice | 16.7, 97.8 | 5.5, 13.5 | 0, but **297 in the calm run** |
| 8907509f | Silent | 10.3, 15.4 | 5.5, 6.5 | 0 |
| | | 9.7, 9.6 | 5.4, 6.5 | 0 |
| | | 7.8, 10.7 | 4.3, 5.7 | 0 |
| | With notice | 16.0, 13.5 | 7.3, 6.6 | 0 |
| | | 23.4, 11.5 | 8.7, 6.4 | **4**, for 11 objects |
| | | 13.0, 9.1 | 4.6, 6.5 | 0 |

- A silent wave cost nothing that these runs can show. Its ratios are under 1 probably because a tenth of the readers go too.
- A wave with notice took 1.19, 2.03 and 1.44 times as long as a calm run, so it misses the goal of 1.3. A draining machine sends all that it holds while it also serves its readers.
- **The four failures probably came of [a search that gave a slow holder no time](bugs/jobs-old-search-gave-a-holder-no-time.md),** which has since been fixed. The wave was not run again. The first was `ObjectLost` about a living holder that was no victim: "the connection to it keeps breaking". The benchmark did not say which reader saw it, and the other errors were not kept.
- Much else changed between the two commits, and so did the machines. These runs alone do not show which change ended the collapse.

## Wrong guesses
- **That a straggler's place on the rings starves it.** Giving prompt neighbours a larger share was meant to cure that, and did not.
- **That the regression came of stragglers' requests queueing behind their own uploads.** That guess may still explain why the last three tasks send at the cap and end up to 2.4 s after the median, but we have not tested it.
- **That a host need print only its own error.** That may be a consequence of another host's, so each now prints rank 0's verdict too.

## The questions for version 3
One machine can show the job's rate, its count or its width, but not all three, and it cannot tell a failed node from a starved one.

1. **Where does the time go in the job at full size?** That is `larkspur` with the defaults: 600 machines, a 3 GB index and 2 million arguments. It has never run. A store takes 4.8 GB, so these machines need two cores each.
2. **With a core for each of 600 nodes, does any call on a surviving machine fail in a wave during writes?** Five waves of each kind, with the catalog on etcd, beside bare TCP. With the newcomers and etcd that is 663 hosts, six to a machine.

Sixteen machines first show that the build starts there, that a victim can cut itself off, and what their links carry.

### The answers
The first has [its own entry](time-at-full-size.md). To the second: **yes, calls still fail.** Ten of the eleven waves that finished failed no call. The first failed one scatter, which [has been fixed](waves-at-scale.md).
Then, on the last set of machines, one wave and one calm run failed gathers, each on [a single machine that had all but lost its network](runs/crawling-machine.md). No byte was wrong.

    plasmid bench wave --writes --variant silent --etcd --leader --encrypt --against tcp --runs 1 \
        --scale 0.33 --arguments 1000 --seed $SEED --each-run runs --hosts hosts --secret-file secret --rank $RANK

The 600 nodes shared 100 virtual machines of six cores, with ten more for the newcomers and three for etcd. A silent rack was ten whole machines. Notice went to 60 random nodes. The index had 99 MB.
Most runs had a quarter of the lab's arguments, since a full one costs 50 core-hours. Bare TCP has one copy and clear text, and ran just after the wave. Times are in seconds.

| Commit, and set of machines | Wave | The leading catalog goes | Arguments a task | Calm | In the wave | Bare TCP | Failed calls |
|---|---|---|--:|--:|--:|--:|--:|
| 773a9b69, first | Silent | Yes | 4,000 | 74.7 | 69.0 | 31.7 | **1** |
| feee6b19, second | Notice | Yes | 1,000 | 22.7 | 23.2 | 17.5 | 0 |
| | Silent | Yes | 1,000 | 27.6 | 21.5 | 14.2 | 0 |
| | Notice | No | 4,000 | 75.6 | 58.4 | 32.4 | 0 |
| 6085b249, with the fix, second | Silent | Yes | 4,000 | 59.4 | 62.7 | 30.4 | 0 |
| | Silent | No | 1,000 | 18.8 | 16.6 | 13.4 | 0 |
| | Notice | Yes | 1,000 | 21.3 | 19.3 | 16.0 | 0 |
| d3eccc58, the release's code, third | Silent | Yes | 1,000 | 18.8 | 13.4 | 21.9 | 0 |
| | Notice | No | 1,000 | 11.8 | **31.2** | 22.6 | 0 |
| | Silent | No | 1,000 | 22.4 | 27.6 | 22.1 | 0 |
| | Notice | Yes | 1,000 | 23.0 | **Not done after 200** | | **4** |
| | Silent | Yes | 1,000 | 45.9 | We ran out of time | | 0 so far |
| | Notice | No | 1,000 | 35.4 | 34.8 | 26.4 | 0 |
| | Notice | Yes | 4,000 | **158.5** | We ran out of time | | **5, in the calm run** |

- **These machines cannot show whether a wave adds 2 s.** Calm runs of one load on one set took from 12 to 46 s, and a wave that takes the slowest machine speeds the job up.
- **We cannot tell whether the last rows are the machines' fault or the code's.** The third set was slower over bare TCP, and got slower as the runs went on. But no older commit ran there, and the loan's budget was spent.
- Every run was 0.6 to 2.4 times bare TCP, where that was measured. At the full load it was about twice, because [all wait for the slowest home](time-at-full-size.md#what-is-left-to-gain).
- Up to 244 arguments of a calm run landed on another node than was named, since their homes had stalled for over 0.8 s.
- In the slow waves with notice, up to 38 of the 60 drains reached their deadline and logged `undrained` for one object, with no last copy left. All were on tasks' nodes, whose workers were probably still reading. That is not traced.

**Our own mistakes** cost about a third of the budget. Twice we started two benchmarks in one command, and hosts joined the wrong one. Three waves ran on a build that lacked the fix that they were to test. And we queued the last five without looking at the first, so the crawling machine was never examined while it crawled.
