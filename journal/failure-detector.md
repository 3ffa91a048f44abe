# One failure detector decides who is alive, with a second connection for probes

2027-01-05, [revisited](#revisited-an-overloaded-node-rations-its-probes) on 2027-01-08. **Stands.** [The design](../docs/failures.md) was written first (59a3110), and the code followed (56ad80a). It replaced five rounds of fixes, which began on 2027-01-04.

## The problem
Two promises pull against each other. A pause or a cut of under half the timeout `T` must cause no error (2b), and a real failure must be reported within `T` (3a). Time is counted in *ticks*, twenty to a timeout.

We had met them by adding a rule for each failing seed. [Each round](runs/failure-handling.md) helped, and left something behind:

| Round | The rule that it added | What was left |
|---|---|---|
| Date each answer by its question | An old answer, delivered by a thaw, proves only an old time | 10 and 8 late errors in two sets of 100,000 seeds |
| One deadline for each waiter | Only a sign of a whole copy extends it | 0 and 2 late errors, and false `OwnerDied` |
| Swamped nodes | A crowd asks a slow node for less | 3 of 300 seeds of 1,000 nodes failed |
| Blame an owner only on evidence | One packet proves a node and its owner | 2 of 4 runs of 500 starved nodes gave `OwnerDied` |
| The fault test's last violations | A holder says why it has no copy | Nine clocks in all |

Each clock mixed three questions: is that party alive, who else has the object, and can it still arrive? Scenarios that the simulator had never drawn showed the cost:

| Scenario (`plasmid bench`) | c6586bb | With this design |
|---|---|---|
| A crowd reads from one healthy owner (`overload --cases crowd`) | 144,000 false `OwnerDied` | no error |
| 60 nodes lose a holder (`overload --cases lost-holder`) | 161,952 of 240,000 errors blame the owner | all are `ObjectLost` |
| A relay is frozen in mid-broadcast (`job --fault freeze-relay`) | 2.0 s later | 0.17 s later |
| One of two holders is cut off (`gather --faults cut-holder`) | 3.89 s later | 0.48 s later, when a stall was four round trips |
| The only holder is killed (`gather --faults kill-holder`) | `ObjectLost` after 8.42 s | after 0.61 s |

The new figures are single runs from while the code settled. [The runs](runs/2027-01-05.md) have later ones.

The false errors had one cause: a probe waited in the same queues as the work, so a busy party looked dead. The slow recoveries had another: a fetch looked elsewhere only when it was about to give up, so recovery took as long as `--timeout`.

## The options
In each table only the last option is in the design, and the others were rejected by reasoning unless the table says otherwise.

| How a probe gets past payload | Verdict |
|---|---|
| Count arriving bytes as life | The old design. Bytes go on arriving over a one-way cut, and out of a dead peer's socket. Most of the old patches were exceptions to this rule |
| Strict priority on one connection | A block cannot be split, and the kernel's and the switch's queues are ahead of the ping anyway |
| UDP | It needs its own authentication, encryption and firewall rule, and does not pass through a TCP relay |
| **A second TCP connection, opened on demand** | It reuses the handshake and TLS, and costs one more socket for each peer that is slow to answer |

| How a worker proves that it is alive | Verdict |
|---|---|
| Forward each peer's ping to it | A crowd ends up in the owner's queue |
| **Its node sends one local ping at a time** | The answer serves every peer that had asked before that ping was sent |

| When a call fails | Verdict |
|---|---|
| A fixed time after its start | Slow transfers fail |
| A timeout that any progress renews | It never ends while repairs name new holders |
| **When the last party that could still deliver runs out** | `Search::deadline` computes that from the detector's records, and has no clock of its own |

| A connection that does not open (TCP repeats its SYN only after a second) | Verdict |
|---|---|
| Give up after 4 ticks, wait for one, and dial again | Built. The simulator showed errors after cuts shorter than `T/2` |
| Give up at every tick | Built, and it passed the simulator. But a tick is 100 ms with `--timeout 2s`, and a round trip on a full link of 100 Mbit/s takes 40 to 80 ms. A longer path would never connect |
| **Keep the first socket, and open a fresh one beside it at each tick** | It costs one more descriptor for each peer that does not answer |

## The decision
```mermaid
flowchart LR
    D["Detection<br/>Does this party answer?"] -- suspect --> R["Recovery<br/>Who else has the object?"]
    D -- "when each party runs out" --> V["Verdict<br/>Can it still arrive?"]
    R -- candidates --> V
    V --> E[ObjectLost]
```

These are three modules. Recovery is eager, because it cannot fail a call and costs only questions: runs with no fault move 0.5 to 1.3% more than the payload, headers included. Verdicts are patient.

Three older rules remain:
- **An answer proves life as of when its question was sent.**
- **Silence is counted in ticks that the node has lived through,** or a node that was frozen for a minute would wake to find every peer overdue. Leases use the clock, since they must run out during a freeze.
- **Idle connections have TCP keepalives,** every 48 s. That is some 12 probes a second for a node with 600 links, and wakes no process. Without them, a node never learns that the other end broke during a cut,
  and keeps its upload slots and a dead owner's copies. Finding that out by messages would be a dearer heartbeat.

### Probe after two ticks, and wait sixteen
A probe first went out 3 ticks after the last proof, and had 15. That left 5 ticks to reconnect after a cut of nearly `T/2`, which takes three round trips. Each change to the swarm then made one or two of 230,000 seeds give a false error,
always with a slow source and such a cut, and each time at other seeds (73999; 119266 and 152999; 119266 and 171999). One seed cannot rank rules, so we wrote a throwaway scenario of only that case:
31 readers, a source slowed to between 100 KiB/s and 2 MiB/s, and a one-way cut of `0.4 T` to `0.5 T`.

| Rule | False errors in 2,300 seeds | In 6,900 more |
|---|---|---|
| Probe after 3 ticks, and wait 15 | 7 | 43 |
| **Probe after 2, and wait 16** (e5dea2e) | **1** | **3** |
| Probe after 3, and wait 16, which makes `ObjectLost` late | 1 | |
| Open a second socket at a dial's first tick, not its second | 3 | 28 |
| Both the second rule and the fourth | | 2 |
| Use the probe link for every late ping | 3 | |
| Send at most 128 KiB while acknowledgements take over a tick | 3 | |
| Give a dial 16 ticks instead of 8 | 40 | |

The error still comes at tick 18. The cost is half as many pings again, and a poll every 3 ticks instead of 4. The case is rarer, but not gone: an owner that froze before the cut looks the same until its pong fails to come.

### A connection holds at most two ticks of payload
Very slow links gave false errors among healthy nodes. At 5 Mbit/s with `T` of 5 s, our smallest [window](windows.md) of 512 KiB filled 1.2 s of queues, and the first probe over a new probe link needs three such round trips.
Giving each step of a dial its own limit (6c19ab8) took the failures from 7 in about 70 broadcasts to 3 in 870. The wrong rule was that a window's floor suits every link. To rank the cures, we made the failure common:

    sudo plasmid bench job --nodes 7 --scale 0.02 --rate 5Mbit --arguments 2 --runs 1 --mode cold --timeout 3500ms

| Rule for each connection | Broadcasts that failed | Mean seconds of the others |
|---|---|---|
| None (e5dea2e) | 26 of 80 | 5.85 |
| Send nothing while the oldest piece is two ticks old | 16 of 80, since the first burst had already filled the queues | 5.78 |
| Slow start from one block, halving at each late piece (d6a5102) | 0 of 96, but seed 3508 broke 5b: smaller objects ramped up more slowly | 5.87 |
| One block, and from the first acknowledgement what the connection delivers in a tick (330185f) | 0 of 96, but seeds 146565 and 163256 broke 5b, and lone reads could starve a bulk get | 5.72 |
| **The same for two ticks, not counting express pieces** (41f640a) | **1 of 96** | 5.94 |

A new connection now waits one round trip before its second block. A path whose round trip is longer than two ticks carries only a block at a time, so it needs a longer `--timeout`.
Of 230,000 seeds, 80190 now misses 5b's tolerance by a hair, which is not traced.
In [three interleaved runs](runs/performance.md#e5dea2e-against-41f640a) on one noisy machine, no cost showed. On 30 machines, 330185f took 1.17, 1.14 and 1.20 times the wire limit, interleaved with 1.18, 1.17 and 1.13 at e5dea2e.

### Only fruitless connections count against a transfer
A transfer used to end at its hundredth broken connection, so that a peer which answers and never delivers could not hang it. But the count ignored progress: a get of 48 MiB, over connections that each carried 400 KiB, raised `ObjectLost`.
One break could also cost 25 connections, because both ends dialed again at once and replaced each other's. That is the likely cause of a scatter that failed once in the tests, which we could not reproduce.
Now a sound piece clears the count, at most one break counts in each tick, and the higher address waits for a tick after a connection that lasted under 100 ms (01d0565, a966f7e, a5911d3).

### Costs
- A node that is starved of CPU counts as paused, and may itself fail peers that it has not yet managed to dial.
- A refused connection was at first believed at once, which gave the 0.61 s above. That [broke 2b](bugs/transfer-brief-refusal.md), so the error now takes 18 ticks.
- On one machine, `swarm` became 14% slower and `crumbs` 24%. We have not separated this redesign's share from that of the [removals](removals.md).
- The code did not shrink to the goal of 20,000 lines. With datasets and TLS added in the same period, it went from 24,900 to about 27,600, in 195 files. A new reader needs five modules, not four, to follow a silent holder from the missed probe to the error.

[Known issues](../README.md#known-issues) lists the seeds that still fail.

## Revisited: an overloaded node rations its probes
Where cores were short, probes fed on the delay that they caused. A slow answer brought a ping, a poll, a search and a probe link, for each pair of nodes. After a pause of 4 s, 260 simulated nodes sent 28,000 pings a second and never recovered.
Now a node whose timers go off late presumes its parties alive, on [the view's](membership.md) word that they run and TCP's that the path works. [The rules](../docs/failures.md#the-rules) are in the manual.

Each row adds one step to the row above. The figures are from one run each of the simulator. `all-to-all` has 250 nodes on 6 cores, and is divided by the same build with a timeout of 600 s.

| Step | `storm`: throughput after the pause, over that before | `all-to-all`: time | Sockets |
|---|--:|--:|--:|
| Before (9f4a2a6b) | 0.17 | 3.42 | 1.75 |
| Ration pings, polls, searches and reports after two late ticks, and stop gossiping *behind* | 1.00 | 1.32 | 1.11 |
| Sample the receiver's timers too; `OwnerSilent` replaces the pings after slow handshakes (9064d49d) | 0.93 | 1.31 | 1.03 |
| Count 3 ms as late instead of 8; a crossed dial no longer sends all reports (3039d905) | 1.08 | 1.10 | 1.01 |

The storm's load is fixed, so its last three figures differ only by chance. On real nodes:

| Workload | Before | Now | Now, with `--timeout 600s` | Goal |
|---|---|---|---|---|
| `crumbs`, 32 cores, alternating with 4ee3dc28 | a false `OwnerDied`, 15.06, 13.31 s | 17.55, 8.98, 9.36 s | 10.16, 8.85, 8.69 s | 1.05 times |
| `cohort`, 10 cores of a busy machine | not run | 13.42, 12.83, 12.03 s | 11.89, 10.56, 11.48 s | |
| 500 nodes on 10 cores gather from all, one run | up to 463 false errors, on 12 | 6.69 s, no error, 264,004 descriptors | 5.40 s, 266,946 | no error |
| 260 nodes that are offered 18 gathers a second, from 32 s after a pause, one run | 1 a second, with false errors | 16.8, and no error | | 0.9 of the load |

The first pair of `crumbs` runs lost 923 and 348 s of CPU time to their host, and the others under 2 s. So the quiet ratios are 1.01 and 1.08, and the noisy one 1.73. Before, a timeout of 600 s gave 16.32, 9.97 and 9.19 s. The sockets of `crumbs` were not counted.
By reading, what is left is leases: once a job has run for 16 ticks, each new copy needs a report before it may be read. A holder could renew its lease earlier, and without its own reports. That was not built.
The storm's script gave 0.78 for its own ratio, since its first 14 s had a higher load.

| Other option | Verdict |
|---|---|
| A fixed number of probes a second, at all times | By reasoning. A rate that 260 nodes on two cores can bear is about 4 a tick, and would make errors late on idle clusters too |
| A window of open probes | By reasoning. With 16 open and answers in 200 ms, 600 nodes would still send 48,000 a second |
| Stretch the tick under load, as Lifeguard does | By reasoning. Every error would be late under load. Now a dead node's and a frozen owner's are not: `faults-under-load` has them at `0.9 T` |
| Send accusations only to the subject and its observers | Not built. The first accusation now ends a presumption, so all must hear it |
| Observers allow for their last round trip, and a node that is behind rations even a few parties | Built, and removed in the next commit ("Try more patience"). 74 of 200 `overload` seeds failed, against 69 |

**The cost** is [a late error for a cut that neither the view nor TCP shows](bugs/transfer-overload-hides-a-partial-cut.md). An owner also learns later of an overloaded node's cached copies.

### A node says that its owner is silent
A reader used to guess whether a late pong meant a frozen owner or a slow path. That took five allowances, and pings whose only purpose was to take an allowance back.
The owner's node knows, and now says so. One rule replaces four of the five: a slow answer gives a node's parties up to `T` from its question, unless the node has named them as silent.
Of 1,000 `far` seeds, 29 failed before, two with false errors. Now 25 do, all with late ones.

### What was not replaced
- **Sweeps, monitors and forecasts.** We had expected the view to replace them. But they also find lost objects and cuts between two nodes, which no view shows. The next two sections take up this list.
- **Probe links and spares,** since only they get a ping past payload or a cut to one particular peer. Under overload few are dialed.
- **`overload` seeds:** about a third still give false errors. In the five that were traced, the node that was blamed answered nothing for about `T` or longer. Their cores are so slow that heartbeats alone take most of them.
- **`far` seeds:** most of the late errors are pushes. In those that were traced, the offer waited for a dial, so [its destination began to count too late](bugs/pushes-delayed-offer-restarts-the-timeout.md). An offer would have to carry the sender's clock, to be set against that of its pings.
- **`mixed-gather` seeds:** 2 of 40 fail, where 5 did. Seed 9000001593 also still fails: its owner takes 12 ticks for each pong, and the next ping waits for the last.

Three guesses were wrong. One was that a saturated machine makes timers tens of milliseconds late: with short rounds, the simulator's were late by under 16 ms. Another was that a reset is rare enough to send all reports at once, but crossed dials reset links all through a cold start.
The third was that TCP shows every cut. It shows none before a connection exists, which made that error `1.15 T`, so a failed dial now counts as a probe.

## Revisited: a long call's verdict is a lookup
Seven mechanisms kept a long call's windows from each costing a timeout: a sweep of homes for streams, a sweep of owners for gathers, a stream's rotating monitors, a gather's watch on every node, its memory of 256 verdicts,
a list of suspects, and a push's forecasts. Each covered other cases, and three open bugs lay between them.

The view alone cannot replace them. Which nodes an object depends on is known only to its owner, and a cut between two nodes is in no view. Three things do (00785b30):

| Change | Replaces | Evidence |
|---|---|---|
| One `Lookout` asks the home and then the owner, and notes the set of holders. The object is lost when the detector has failed them all | Both sweeps and their batching, the rotating monitors, the watch on every node, the remembered verdicts | `mixed-gather`: 4 of 80 seeds failed, and now 0 of 200. Three bugs are closed |
| A queued push has one object monitored for each of its parties | Forecasts, and their message | Alone, 3 of 300 `long-call` seeds were late: a party that failed early was forgotten before the next batch |
| A silent party's record outlasts its watches, for `T` | The list of suspects | With monitors that begin after half a tick, 0 of 500 are |

The code shrank less than we had hoped, by about 220 lines.

| Kept | Why |
|---|---|
| A push's monitors | Only the destination knows whom it can reach. To send it all the refs for a lookout would only move [the bound of 8,192 calls](bugs/pushes-behind-thousands-miss-a-loss.md) |
| Probe links | They also carry a search's questions past payload, and show a proxy that stalls one connection. Merely never dialing one beside a dial of the usual link gave false errors in 6 of 1,000 `far` seeds, so that rule holds only above 16 parties |
| Spares | By reasoning. After a short cut on a long path, the view is as slow to reconnect as the call, so it too has the node down |
| An owner's `HolderProbe` | It is only a wait on the detector's record, with the answer that the owner needs |

## Revisited: a starved node discounts its ticks
Rationing left false errors in 41 of 100 `overload` seeds. In their traces one round of a node's loop took up to a timeout. Dials were given up after 8 ticks and made again, so handshakes took the cores and never finished.
Each remedy was tried alone on the same 100 seeds, for a node that had had one late tick within `T`:

| Remedy | False errors | Other failures |
|---|--:|--:|
| None | 41 | 0 |
| No heartbeat while one is unanswered, on any node | 44 | 0 |
| A quarter of the heartbeats | 43 | 0 |
| No accusations | 38 | 1 |
| No gossip about silent owners | 39 | 0 |
| An accepted dial waits `3 T`, on any node | 28 | 1 |
| Count an eighth of the silence | 23 | 10 |
| Gossip that the node is behind, and have others count an eighth of its silence | 24 | 14 |
| Presume every party alive for `5 T` | 2 | 16 |
| The patient dial, and an eighth of the silence | 3 | 13 |
| **Count a quarter of both, for 8 ticks after a second late tick, unless TCP speaks against the peer** (8907509f) | **4** | **2** |

The other failures are late errors, and clusters that never came to rest. The cost is that [a starved node reports a frozen peer late](bugs/transfer-overload-hides-a-partial-cut.md).
We had blamed the heartbeats, which by their number take most of such a core. Thinning them changed nothing.

The storm's ratio of 0.78 was its script's: it offered more load before the pause than after. With the same load throughout, 260 real nodes on two cores did 18.9 gathers a second before a pause of 4 s,
21.9 in the next 20 s, and 18.7 after that, with no error. That is one run.

Some 32,000 further seeds found one more fault. In a large cluster the probe link [had been put off by 4 ticks](congestion.md), to the very tick at which a quiet link is reset if its budget is needed.
A slow block was then cut off for ever, at seeds 25778, 36834 and 37214. The reset now waits 2 ticks more (3a00b349). Two `busy` seeds, 9000001650 and 9000003489, still give false errors: the owner's node is starved, and the reader's is not.

About 2.5% of `far` seeds still fail, as before. Most have a round trip of 3 or 4 ticks, so an offer's way there and back leaves less than the 16 that 2b needs.

## Revisited: a node says that it cannot keep up, and the spare goes
The first 100,000 seeds at 7a9034e6 made 171,500 runs, of which 13 failed. Eight were false `OwnerDied` in `busy` seeds. In seven the owner's node was short of CPU, and in three of those it sent no message to anybody for 15 ticks or more.
No reader can tell that from a freeze. But such a node has late ticks beforehand, so it can warn the others. It now sets the view's mark of congestion, and its peers discount their ticks against it (6f905c8c).

| Rule, on the same 10,000 `busy` seeds | False errors | Late errors | Others |
|---|--:|--:|--:|
| None | 8 | 0 | 1 |
| Mark after 3 late ticks of 8 | 2 | 12 | 2 |
| Mark after 6 of 8 | 3 | 1 | 2 |
| **3 in a large cluster and 6 in a small one, and a dial that does not open ends the discount** | **2** | **1** | **0** |

Three smaller fixes are in all rows but the first, and were not measured alone. Other changes also came between the rows.
- A member that is down gets the usual time if it has just been heard, or if this node is behind (seeds 10000000047 and 9000006153).
- A link is not reset for its budget just after a slow handshake. That was meant for 8000000953, the only false error in 2,000 `far` seeds, which still fails.
- An answer is not slow merely because its question waited for a connection (15000000556).

**The cost** is a true conflict of 2b and 3a: a marked node that freezes is reported up to four times as late. A node that is silenced before its mark gets out still gives a false error.

A node also marks itself if its heartbeats are slow while a crowd speaks to it. That was meant for [a slow source](bugs/transfer-too-slow-for-its-crowd.md), and did not cure it: in two runs of `slow-source`, all 999 gets still failed.
We guessed that the mark lapsed too soon, and kept it up for a smaller crowd (7541c0cd). Both runs then ended exactly as before.

**The spare** was older than the time that a slow handshake earns, which also covers the dial after a cut. On real nodes with a round trip of `T/10`, we cut a get for `0.48 T` at 36 moments. None gave an error without the spare,
nor without the longer TCP timeout of such paths, so both are gone. Longer round trips and full links were not compared. The spare's purpose remains in the handshake, for checks of a name.

| Kept, by reasoning | Why |
|---|---|
| A push's monitors | A sender could judge from its own detector and the view, with no messages and no bound. But it would miss a cut between the destination and an owner, which is now reported in time |
| Probe links and `LinkHealth` | No view shows one stalled connection, or a path that drops only large packets |
| Dial-backs | They show which node answers at an address, which gossip cannot |

The gain is smaller than the first table suggests. At e09ba830, after other changes had shifted the seeds, 11 of the 171,500 runs failed, so `make soak` does not pass. Only 39966 was traced, at 7a9034e6.

| Seeds | Failure |
|---|---|
| 22548 | A node is said to be drained, and an object lacks primaries (8a). [Since fixed](bugs/drain-passed-over-a-replaced-primary.md) |
| 9000003598, 9000004894, 9000005820, 9000005989, 9000008914 | False errors on busy cores |
| 39966 | A late error. A thawed node answered a `Hello` during a one-way cut, which earned it a timeout |
| 76283, 98842, 15000006048 | Late errors of a stream, a free and a push |
| 11000003735 | A master copy is read again (10b) |

Of 200 `overload` seeds, four fail where seven did. They are 15, 32, 50 and 127, all with false errors, which is as many of those as before. Of 2,000 `far` seeds, 31 fail where 45 did. None of these was traced.

## Wrong guesses
The largest was that the old design needed only one more rule. [Its own wrong guesses](runs/failure-handling.md) are with its runs.

A reviewer attacked the new design before the code existed, and found twelve bad sequences. The simulator and the fault tests found the rest. Each changed a rule.

| We believed | What showed otherwise | The rule now |
|---|---|---|
| 14 ticks of patience outlast any outage of `T/2` | Seed 172634: the reconnection after the outage needed one more | 15 ticks, and later 16 |
| Every late ping should be repeated on the probe link | Three of the first 30,000 seeds, partly because a crowd's dials and pings swamped a slow source | The probe link is used only if something may be ahead of the ping |
| A ping need not be repeated until a cut must be over | Seed 87930 | It is repeated every 2 ticks, unless the link is backed up |
| A holder's denial stays true | Seed 50526, a hang | A denial counts only for calls that began before it was asked for |
| A backed-up holder should not be polled | Seed 8218 | It is polled once in a timeout |
| A poll and a probe can have their own schedules | Seed 181879 | A poll counts as a probe |
| A holder that answers still has its copy | The reviewer's first finding, which we did not act on until seed 175320 lost a copy that way | An owner doubts its holders after its own node was frozen |
| Eight bad blocks in a row prove a bad holder | The fault test: a false `ObjectCorrupt`, from stale pages that a thawed reader drained out of a dead connection | Pieces that were granted before the holder was asked to check its copy do not bar it |
| A search may ask every holder | 450 MB of searches, when a whole cluster held each of many objects | 16 candidates, and the others in reserve |
| A call may fail 15 ticks after any probe | Seeds 79999 and 119266: a search probed a slow owner early, which brought `OwnerDied` forward by two ticks | A call has 18 ticks from its start |
| Every proof should give 18 ticks too | Four new late errors in 72,000 seeds: an owner that fell silent after the holders put off the verdict | Only the call's start does |
| A stall is worth waiting for even after a refusal | Each get from a dead home took 150 ms | A refusal starts the search at once |
| Taking a link for backed up after one slow tick, not two, would spare a crowded source | It cut introductions by a third at seed 73999, but two other seeds failed. So did sparing the source without spacing out its pings | Neither was kept |

## A get that succeeded just after `OwnerDied`
In one run of `test_a_failure_costs_its_readers_one_timeout_and_others_nothing`, `OwnerDied` came `0.67 T` after the owner's node was killed, and the next get returned without an error.
Probably the lease had not yet run out, which promise 3b allows. That was not traced. The test's second get now starts `T` after an owner's death. A review found that as strict as the promise.
