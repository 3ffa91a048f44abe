# A drain's work follows its objects, and no round pays for idle things

2027-01-10. It stands. It revises the mechanics of [drains](drains.md), and none of their rules.

## The problem
An independent tester (a model) gave a node 96,000 objects of 1 to 200 KB, 3.6 GB in all, and 30 s of notice. In 100 shares they drained in 4 s.
In 32,000 shares, which is what 1,000 nodes with 32 jobs each give every node, 45 to 71% were lost in three runs of three. At 5,300 shares one run in four lost 79%.
About 80% of the node's time went to walks of its table of owners: once in each round with an answer, and twice in each poll.

## What each change gained
There were 101 encrypted nodes, each in a network namespace. The draining node had one core, and the other hundred, its takers and the stewards, shared two. The machine's load was 15 to 60, so single runs vary by about a third.
Each row includes those above it.

| One copy, 32,000 shares | Drain, s | Its CPU, s | The others' CPU, s |
|---|--:|--:|--:|
| Before | 26.6 | 26.4 | about 18 |
| A round looks only at owners with news, and what is left is a running total (25d84ee0) | 12.7 | 7.0 | 25.2 |
| A node flushes only the stewards that have work (488d6277) | 9.7 | 6.1 | 17.9 |
| Batches and push queues span shares, and a share's small objects go to one taker | 17.7, at a load of 60 | 7.4 | 21.0 |
| The other changes below (9a19172f, c74534d5) | 6.0, 5.2 | 5.2, 4.8 | 6.1, 5.6 |
| *The same objects in 100 shares* | 4.0 before; 5.0, 6.5, 5.9 | 3.6 to 4.5 | 5.6 to 7.2 |

Each change was then switched off alone, with the rest on, at 4f3a2ad8. The load was 30 to 140, so CPU time says more than the drain's.

| Without | Drain, s | Its CPU, s | The others' CPU, s |
|---|--:|--:|--:|
| Nothing | 6.5, 6.9, 4.8 | 5.1, 4.9, 4.0 | 5.9, 6.0, 4.5 |
| One steward's shares taking their turns together, so that each taker's reports to it share their packets | 9.9 | 6.1 | **15.1** |
| A share's small objects going to one taker | 5.9 | 5.1 | 5.9 |
| Warning a steward only in a drain's first second, and reporting no demotions before an exit | 5.8 | 5.3 | 6.2 |
| Sparing stewards a worker's pings, and the twelve timeouts of beats that a drain's question set off | 6.6 | 5.1 | 6.0 |
| Batches and push queues that span shares | 3.7, 5.7, 3.9 | **3.4, 3.4, 3.6** | 5.7, 6.4, 6.1 |

So the order of the shares is nearly the whole gain. One taker for a share shows only with objects of 1 KB: with neither it nor spanning batches the node used 2.1 s and the others 4.2 s, against 1.3 and 2.7 s with it.
A fourth change spared each steward a new index of the ring. Stewards now share one ring, so it has gone.

**Batches that span shares lost, and were removed.** They are in c74534d5. They cost the draining node about 40% more CPU, probably because its full partners refuse a larger batch before it learns to go elsewhere. That cause was not checked.
With two copies they made no difference (5.8 against 5.7 s), and with objects of 1 KB they saved 0.2 s of CPU. They also let one share's stuck offer hold up another's.

## Where it stands
The goal is at most 1.5 times the time in 100 shares. These are single runs.

| At f9a39bb2 | 32,000 shares: drain, its CPU, the others' CPU | 100 shares | Goal |
|---|---|---|---|
| One copy | 3.1, 2.9, 5.4 s | 3.8, 3.3, 6.3 s, just before that commit | Met |
| Two copies | 5.3, 4.7, 9.8 s | 3.2, 2.8, 6.1 s | **Missed: 1.66 times** |

An earlier pair with two copies, on a busier machine, took 8.4 and 7.8 s. Such a drain asked each share's steward twice, once for the last copies and once for the further ones. A primary whose only witness the steward has named now skips the second question.
That halves the questions, but **its gain in time was not measured**: on a machine at a load of 110, one drain of 32,000 shares took 22 s and lost nothing, and its control failed in its set-up.
Nothing was lost in any run since the first change. With objects of 1 KB a share still shows: an independent tester drained 14,000 shares in 0.93 s, and 7 in 0.51 s.

## The decisions
| Question | Chosen | Rejected |
|---|---|---|
| How a drain knows what is left | Each owner's part is counted again when it has changed, at the next poll | Counters at every transition: there are about thirty, and one miss would call a node safe |
| Counts that change with no event, as when an excused worker is back | Such an owner stays on the list to be counted | Timers: a stale "excused" must never end a drain |
| Whether any last copy is still moving | A list of owners that may be, which is trimmed from the front until one is | A count, which costs a pass over an owner's open handovers in each round |
| One way to drain for workers' objects and jobs' | Two, as before | See below |

**Why workers still move their own objects.** One path was to save 500 lines. But a worker must know the new holder before the old one exits, or a get says `ObjectLost`, so the node would ask it again until it named that holder. That is today's protocol.
The path for a silent worker would stay too, since `Copy` has no room for the number of copies. The one bug that it would have ended [went with the catalog](bugs/drains-rebooted-workers-objects-block-them.md). This was judged by reading, and not built.

## Catching the next such loop
`simulate --experiment idle-things` gives a node 200 and then 1,200 each of peers, jobs, shares, stewards, workers, owners elsewhere and objects, and a tenth as many datasets. It forks, and single-steps the child through six kinds of round. It fails if an idle thing costs two instructions, and names the busiest address.

Counters in the code would see only the loops that someone had thought of. The processor's own counters are missing in virtual machines, and a clock is too noisy to gate a change. Stepping is exact, and takes some seconds.

| It found | Instructions for each idle thing |
|---|--:|
| In a large cluster, each tick visited every owner that had ever been pinged | 64 |
| A broken link visited every share with a copy here | 70 |
| A broken link, a restart or a late pong visited every worker, and woke every steward. This was found by reading, and fixed before it was counted | |

**What still walks.** A change of the view wakes [the stewards that it concerns](idle-jobs.md#a-change-of-the-view), and looks at each worker's entry. `stats()` and the status walk the shares, on request. A stopping node looks at all members in each poll.

**The count is of one tick, and depends on its phase.** After an unrelated change, the probes of 25 of 40 peers fell into that tick in one run alone, and passed for a loop. The count of idle things now has 8 peers, which hides a cost of under 0.25 instructions for each pair of peer and thing.
Three ticks in a row took 64,000 instructions beside 200 things of each kind, and over 400,000 beside 1,200. **That is no walk of idle things.** No peer answers in that experiment, so in the third tick a holder is overdue, and each of the 1,200 stewards with a copy there is told.
The fourth tick's 146,000 were nearly all in libc, whose busiest address was in `malloc_consolidate`, once for each of those messages. The first two ticks took 25,000 and 14,000 instructions, against 22,000 and 13,000.
Callgrind then counted ten calm timeouts of the whole cluster, with peers that answer. Six times the things made the product's busiest functions about 5% dearer, for 5% more rounds, and none grew by more than 8 instructions for each thing and timeout. Only the simulator's own loop over its workers grew with them.

Two walks remain by design. A few times in `--orphan-time`, a node lists its shares, to review 256 in a round, and looks at its workers' open calls. `PushQueues::tick` walks its table of destinations.

## Wrong guesses
- **That the draining node was the whole problem.** Once it was fixed, the others used 3.5 times the control's CPU, in a profile with no peak.
- **That batching the offers would be the large gain.** It was a loss. The packets between takers and stewards were the cost.
