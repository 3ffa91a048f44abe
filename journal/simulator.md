# A simulator runs the real decisions on real frames and bytes, from one seed

2027-01-04, extended on 2027-01-05. **Stands.** [The document](../docs/testing.md#the-simulator) says how to use it.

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

## Wrong guesses
- **That a promise which the code could not keep should be reworded.** We added four exceptions to the guarantees:
  for messages behind payload on a slow link, a second holder that falls silent late, old answers after a thaw or a heal, and a frozen peer that fills the smallest budget. The [fault test](fault-test.md) was later held to the timeout itself, and most of these were fixed in the system instead.
- **That a simulated link could send one write at each turn.** A queue of tiny messages then crawled, and looked like a dead node.
- **That a seed which passes after a change was fixed by it.** Any change alters what a seed does.
- **That one failing seed proves a planted bug caught.** It may be some other, rare bug. The tool now leaves out seeds that fail with nothing planted, and asks for three.
- **That the simulator covers what it never draws.** With no false error in 200,000 seeds, a real crowd of readers still got [144,000](failure-detector.md).

Its checks of fair shares have [their own history](push-scheduler.md#wrong-guesses).
