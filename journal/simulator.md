# A simulator runs the real decisions on real frames and bytes, from one seed

2027-01-04, extended on 2027-01-05 and [2027-01-08](#revisited-finite-cores-and-seeds-for-whole-mechanisms). **Stands.** [The document](../docs/testing.md#the-simulator) says how to use it.

## The problem
Failure handling depends on timing that tests on real processes rarely reach: a cut that ends one tick before a deadline, or a dial that crosses a reset. The node had been written in one go, with its decisions free of I/O.
The first 990 seeds had 47 failures, and the first hour gave some twenty [bugs](runs/bugs-found.md).

## The options
These were chosen by reasoning.

| Chosen | Instead of | Why |
|---|---|---|
| Real frames and real bytes | Passing messages as values, which is cheaper | Wrong bytes come from where a block lands and when a pin goes. So payload is read from the sender's store only when the receiver reads it |
| A model of the network layer, with the handshake and TCP's timers | Running that layer, which calls the kernel directly | Five of the first bugs were there |
| Checks see only what crosses a node's edge, and its table of copies | Checks on a node's internals | They keep their own record of outages, and ask whether it explains each error. That found more than the checks on bytes, which found nothing |
| Faults follow closely on calls, and hit the nodes involved | Uniformly random faults | A quarter last just under half the timeout, the longest outage that must go unnoticed |

## The decision
We built the first column. Each object is a slice of one block of noise, and stores' pages are reused between seeds, so a seed took about 9 ms of one core before replicas and spilling were added.
The cost is `tests/sim/cluster/shell.cc`, which repeats the rules of `Network` and `Greeter`, and has been out of step with them once.

[The long runs](runs/simulator.md) list every failing seed. The counts do not fall steadily, because the checks became stricter and the workload grew:

| Code | Seeds | Failures |
|---|---|---|
| The first long run | 100,000 | 20 |
| After its fixes | 100,000 | 13 |
| With stricter checks of deadlines | 100,000 | 11, and then 16 after two fixes that made errors late |
| 1600abb | 100,000 | 2 |
| 07c867d | 200,000 | 2 |
| d6b3120, with [the failure detector](failure-detector.md) | 200,000 | 1 |

### Planted bugs show that the checks can fail
`tools/plant_bugs.py` puts realistic bugs into the system one at a time, and reports which check catches each. All of the first 21 were caught at once. But nothing caught three of the next sixteen, and the simulator also missed
[a real loss of data](durability.md#revisited-a-home-is-demoted-only-on-its-own-word). That changed it in three ways:

- **Repairs are timed.** The owner is asked for `locations` 1.5 timeouts after each fault, and must no longer name a lost holder. Repairs are awaited while lasting faults persist, and not only after the heal.
- **One seed in twelve begins with a scripted scenario,** an *ambush*, because random faults hardly ever coincide. A second holder must pause within a few ticks of the first's failure, or a free must overtake an offer during a cut.
- **A sound home always counts as a holder.** The check had trusted the owner's record, so an owner that gave a copy away excused itself. With an ambush, 86 of 10,000 seeds failed that way before the fix, and none after it.

At 07c867d it caught all 62. [The tables](runs/planted-bugs.md) have each bug.

## Revisited: finite cores, and seeds for whole mechanisms
An independent review switched off seven mechanisms at once, and 5,745 of 5,745 seeds still passed. Work took no time in the simulator, so no queue ever built. It had no heap limit, no long calls and no datasets.
It could therefore not protect a new failure detector, nor a new durability protocol.

### Finite cores
| Chosen | Instead of | Why |
|---|---|---|
| Fixed costs for what crosses a process's edge | The simulator's own CPU time | A seed must replay. And 64% of a real storm's samples were in the kernel, and 20% in the node's own code |
| A round in slices of 1 ms: reads, then decisions, then writes | Charging a whole round at its end | A starved node's pongs must leave late, and its clock must be stale while it reads, as in the real loop |
| The process that has had least time goes next | First in, first out | An idle holder gets a core at once under Linux, and a busy reader waits |
| Experiments skip the checks of each step | Judging them like seeds | Those checks look at every object in every step, and stop at the first false error, which an experiment counts |

The options were chosen by reasoning. The costs were fitted to `tests/sim/calibrate.py`, on a shared machine whose other load moved the results by a factor of up to 1.8:

| CPU time of the nodes | Real, three runs | Simulated |
|---|--:|--:|
| A fetch of 1,000 bytes from a connected node | 188 to 347 us | 268 us |
| The same, with half a connection | 267 to 478 us | 418 us |
| One of 50,000 small objects | 3.2 to 5.0 us | 3.6 us |
| A MiB of large objects | 377 to 525 us | 559 us |

Real runs of the storm and of idle owners were not used for the ratios between the costs. But the storm's 19 gathers a second showed that the first scale was too low. Each simulated figure is from one run:

| Experiment | Real, version 1.1 | Simulated, d5d0c9ce | With the view, 4c48199d to b4adcbee |
|---|---|---|---|
| `storm`: gathers a second before the pause, and 20 to 50 s after it | 19, then 1, with false errors | 23.0, then 1.9, with 4 false errors | 21.2, then 3.6, with none |
| `storm`: sockets before and after, and owners' pings a second after | nearly doubled | 67,000 and 129,000; 27,600 | 70,000 and 131,000; 28,000 |
| `all-to-all`, 500 nodes on 12 cores | up to 463 false errors | 49 s, and no false error | not run |
| `all-to-all`, 250 nodes on 3 cores, over the same with a timeout of 600 s | | not run | 6.7 times the time, and 1.95 times the sockets |
| `idle-owners`: 64 among 2,000 nodes | a whole core | 96% of a core | not run |
| `dead-node`: a put with two copies, and a get | 8 s each | 9.0 s each | 1 ms, and 1.5 to 2.0 s |

So the simulator reproduces the storm, but not the false errors of 500 real nodes. It has no listen queue, no limit on descriptors and no packet loss on loopback, and which of those matters was not looked into. The `overload` seeds, with slower cores, do give false errors.
The storm takes about a minute of one core to simulate, and the default `all-to-all` over two. The probes are most of that.

### The seven mechanisms
Each was switched off alone, at 95c43ae2. All are in `planted_bugs.toml`, and each is now caught.

| Switched off | Kind of seed | Check | Caught | Why the old seeds missed it |
|---|---|---|---|---|
| Sweeps | `long-call` | 3a | third failure at the 49th seed | Calls had at most 300 objects, and a stream was late only once all its objects were |
| Monitors | `long-call` | 3c | third failure at the 29th | No check timed a push whose objects were lost |
| Forecasts | `long-call` | 3c | third failure at the 20th | The same |
| `PromotionGate` | `last-copies` | 6c | 124 of 200 | To evict a cached copy was always allowed |
| `Leads` | `unfair-tcp` | 5b | 18 of 100 | The simulated TCP was fair |
| Preemption | `rival-puts` | 9a | 36 of 200 | A put had one batch, and was never preemptible |
| Allowances for handshakes | `far` | 2b | 52 of 500, against 4 with them | A round trip was a fraction of a tick |

The default mix has the first six within 5,000 seeds. It has no `far` seeds, since the system fails some. Before the view, the allowances' absence failed 1 of 500 `busy` seeds.
Nothing reaches the spare link, or the allowance for a far dial, because the `Shell` has neither. The two kinds of sweep were not switched off separately.

### What the new kinds found
One leak, which is fixed: [a dataset's put that `close()` failed](bugs/datasets-closed-put-stayed.md). No wrong byte, loss or crash. The rest are false or late errors in code that is due to be replaced, so
their kinds stay out of the default mix. Any change alters what a seed does, so each seed is given with its commit, where it has one.

| Kind | Fails | Seeds | What happens |
|---|---|---|---|
| `overload` | 24 of 60 | 95c43ae2 | False `OwnerDied` and `NodeUnreachable` (3 of the 24 were members that were down without cause) |
| `far` | 27 of 1,000 | 8000000002, 8000000308, 8000000419, just before 4c48199d | Late errors, mostly of pushes. False ones only at round trips of 1.4 ticks or more. Since the view, a get that begins just as a long-paused node thaws can fail after 3 ticks |
| `mixed-gather` | 5 of 40 | 13000000000, 13000000004, just after 332dfa92 | Silent nodes' objects fill a gather's window until the verdict. Those of a restarted node then need their own round trips. The seeds' window is 6 reads, and a real one 262,144 |
| `datasets` | 3 of 600 before the view, 1 of 1,000 after | 11000000417, just before 4c48199d | An open is late with `ObjectLost` behind overlapping cuts. Before the view, one gave `ObjectLost` though a slow holder had answered, and one master copy was read twice after a loader was cancelled. None was traced to its cause, or fixed |
| `scarce-heap-pushes` | 1 of 3,000 | just before b4adcbee | A push is late to fail. Its destination had no heap for most of the wait. [Since fixed](heap.md): 12,000 seeds pass |
| `timed-pushes` | 1 of 29,200 mixed seeds | 17894 at b4adcbee | A cut delays a push's offer, and the destination counts its owner's silence from then: `1.18 T` in all |

The last row is why the ordinary seeds do not time a push's lost objects. They never had, and with that check one run of `make test` in five would fail.

These seeds failed in later runs. Their commits were not recorded, so they may do something else now.

| Kind | Seeds | What happens |
|---|---|---|
| `busy` | 9000001650, 9000003489 | A false `OwnerDied` when [only the owner's node is starved](failure-detector.md). Open |
| `dataset-waves` | 20000000671, 20000001237 | A false `ObjectLost`. Both passed after [two fixes](bugs/jobs-young-heir-and-lone-recorder.md), though other changes came between the runs |
| `dataset-waves` | 20000000207, 20000001999 | They failed, and no cause is recorded. Both pass at 7a9034e6, as do the first 5,000 of their kind |
| `ordinary` | 22548, just before 99a0bdfc | Check 8a. A damaged primary is dropped during its drain and read again as cache, and the drain succeeds with two of three primaries elsewhere. The check excuses a damaged copy only while it is absent. [Fixed](bugs/drain-passed-over-a-replaced-primary.md) |
| `jobs` | 17000003487, at 7a9034e6 | A node that is drained within a second of its start, before it knows any member, refuses a put that it should pass on. Not fixed |
| `jobs`, `detached` | 17000000832, 17000003705, 17000004049, 17000004275, 19000002903, at 61c0eacf | A gather fails late. All five seeds allow only 6 open reads, and in the one that was traced later reads waited for those, as in [a huge gather](bugs/transfer-huge-gather-fails-late.md) |
| 1,000 nodes | 10999 | It did not finish in the time given, so it has no verdict |

### The view
Every seed checks that *gone* is final and never wrong, and that views agree in the end. The `members` seeds also require that all know of a death within `T`, and that *down* has a cause. About 1,600 runs of them found nothing, and they catch three planted bugs within 31 seeds.

`--experiment members` gave these times until every view was right, with a timeout of 10 s and a core for each node, in one run each:

| | 1,000 nodes | 10,000 nodes |
|---|--:|--:|
| All join through one address | 0.25 s | not run |
| An idle node's share of a core, and its messages in a second | 0.035%, 10 | 0.036%, 10 |
| One dies | 6.4 s | stopped unfinished, after 13 minutes in all |
| A tenth die | 7.0 s | not run |
| They restart | 0.75 s | not run |
| After a cut of `3 T` around one node, or a split of `6 T` | 0.4 s | not run |
| After a removal, flapping, a partial cut, a node that hardly runs, or a pause of all | at once | not run |

Two things were found beside that. Gossip grows under overload: in the 20 s after the storm's pause, nodes sent 4,300 gossip messages a second, beside 1,300 heartbeats.
And on a long path, a pause of under `T/2` can make a member down, in 46 of 500 `far` seeds, from a round trip of 0.7 ticks.

At b4adcbee, the first 20,000 seeds made 29,200 runs. Five failed, all by checks that were new that day: seed 17894, and four members that were down without cause. Three of those were on `busy` cores, and one had been suspected before it paused.
None of the checks that version 1.1 had was broken. That version failed 11 of 1,150,000 runs, so this sample is far too small to compare the two.
The 5,000 seeds of `make test` make 7,300 runs, and take 6.4 minutes of CPU time.

## Wrong guesses
- **That a promise which the code could not keep should be reworded.** We added four exceptions to the guarantees:
  for messages behind payload on a slow link, a second holder that falls silent late, old answers after a thaw or a heal, and a frozen peer that fills the smallest budget. The [fault test](fault-test.md) was later held to the timeout itself, and most of these were fixed in the system instead.
- **That a simulated link could send one write at each turn.** A queue of tiny messages then crawled, and looked like a dead node.
- **That a seed which passes after a change was fixed by it.** Any change alters what a seed does.
- **That one failing seed proves a planted bug caught.** It may be some other, rare bug. The tool now leaves out seeds that fail with nothing planted, and asks for three.
- **That the simulator covers what it never draws.** With no false error in 200,000 seeds, a real crowd of readers still got [144,000](failure-detector.md).
- **That system calls cost what they do in a warm loop.** With 7 us for a send and 5 us for a wakeup, a fetch cost 86 us, and the cluster got over the pause at once. Among hundreds of processes they cost three to four times as much.
- **That *down* needs an outage of `T/2`.** It is advice, and only errors are promised. As a check in every seed it failed 4 of 29,200 runs, so it now holds in the `members` seeds alone, with `0.4 T`.
- **That a wrong *gone* would show in some view.** A living node that is told so rejoins in the same step. A planted bug passed 60 seeds, until the check also watched each node's own incarnation.
- **That 10,000 nodes could join in one process.** Every node is sent every record on each of its links, which passed 34 GB. A thousand at a time needed less memory, and had not finished after 200 s of CPU time.

Its checks of fair shares have [their own history](push-scheduler.md#wrong-guesses).

## Planted bugs and fuzzers in version 2.0
The planted bugs were not all run: a pass reached only the first 16 or so. Two of those were not caught. `range-needs-no-lease` failed one seed in 10,000, and `range-keeps-a-denial-to-itself` none, probably because a fetch's polls find the denial too.
A trial kind of seed with ten times the gets of ranges gave two failures in 5,000 and none, so it was not kept.

The fuzzers ran 300,000 inputs each, and not the soak's 10 million. They found three bugs, which are fixed, and checked only by replaying the inputs:

| Fuzzer | Bug |
|---|---|
| `core` | A forged share took the id of a later worker, and the node aborted |
| `core` | A forged request for more copies than its share has made two stewards place and demote a copy for ever |
| `datasets` | A dataset's put was cancelled before its seal while its name was open on the same node. Opens on other nodes then never ended |
