# A silent rack is met once, and a busy node believes a silent kernel

2027-01-10. **Stands.** It amends [passing over](passing-over.md). The code is `Lateness::doubt_a_quiet_rack`, `Detector::excuses_delay_of` and `Roster::refresh`.

## The problem
A silent rack added 0.5 s to the main job on 40 nodes, but 4.8 s on 600. On one machine a failure cannot be told from a starved node, and real machines are dear and leave no trace.
So the simulator got the experiments `silent-wave` and `wave-with-notice`: 600 nodes in ten racks, 60 newcomers, and in the silent one a core for each node. Objects and links are smaller than the real ones. A run takes two minutes, and `--trace` shows every message.

Its first run added 7.35 s, and [failed a scatter](bugs/jobs-repeated-offer-was-not-forwarded.md) with the very error that 600 real nodes then gave. Three more causes lay behind that one.

| Cause | Why it grows with the cluster |
|---|---|
| Each of a producer's calls waited 0.6 s for victims that it had not met before, until the view accused them after 2.2 s | With 4 victims the first call meets them all. With 60, every call meets new ones |
| An overloaded reader presumed a stalled holder alive, and so waited a second or more where others turn after 150 ms | From 100 nodes on, timers that are 3 ms late count as overload |
| An overloaded steward took no suspect for silent, and did not look again when its overload ended. Its repairs began after 7 s | The same |

## The options
### For writers
| Option | Outcome |
|---|---|
| A quicker view | It would bring verdicts forward. Not built |
| Take a whole rack for late once a few members are | It saves 0.2 s more, but moves objects off sound nodes whenever three of a rack fail. Not built |
| **Once two members of a rack are quiet for a quarter of a patience, ping the rest** | Chosen. Each is still judged by its own silence, and those waits run together |

That happens at most once in `T`, and only if over half of the quiet peers are in that rack, which overload does not bring about. A home's partners are mostly in different racks, so homes hardly do it.
It does nothing for nodes without labels, nor for a random tenth that falls silent without notice. Those still cost a writer up to the view's 2.2 s.

### For readers and stewards
A lack of cores does not stop a kernel from answering. So a stall counts under overload if the dial has not opened or TCP has no acknowledgement. The second shows only after 0.55 s.

A busy steward has no such evidence, since it sends a suspect nothing. It goes by the view instead: if most of a rack are suspects and under a quarter of the rest, its own overload is not the reason.

## What each change gains
These are simulated seconds that the silent wave adds, with `--nodes 165` and seeds 1, 2 and 3.

| | Added | Failed objects | Slowest gather |
|---|--:|--:|--:|
| Before | 7.37, 7.38, 2.50 | 1, 5, 0 | 0.80, 0.73, 0.85 |
| Repeated offers are forwarded | 1.88, 1.85, 1.82 | 0 | 1.00, 1.16, 1.15 |
| Readers believe the kernel too | 1.86, 1.92, 1.84 | not noted | not noted |
| **Writers ping the rack too** | **0.88, 0.80, 0.78** | 0 | 0.21, 0.22, 0.23 |

The third row was measured at a later commit, where the fourth gave 0.83, 0.82 and 0.76. So the readers' change alone gains nothing in this job, whose last call is a producer's.
With 660 nodes the wave adds 0.85 s in place of 7.35. On cores that are 12 times slower, 165 nodes gave 0.55 and 0.50 s. Notice adds 0.01 s with 165 nodes, whose work then takes no time.

Of 25 stewards, 22 began their repairs 2.6 to 2.7 s after the loss, one after 3.1 s and two after 7.1 s. Now all begin within 2.8 s (seed 1).

### Real nodes
These are 600 nodes on 32 cores, alternated, with `--variant silent --workers 1 --scale 0.05 --arguments 64 --rate 50Mbit --pace 0.3 --encrypt`. No call failed.

| | Calm wait, s | Added, s | Seconds that the host kept the cores |
|---|--:|--:|--:|
| 773a9b69 | 7.20, 10.44, 7.14 | 2.78, -0.20, 1.40 | 277, 270, 1 |
| With these changes | 18.98, 7.04, 7.18 | cut short at 100 s, 1.31, 1.04 | 870, 1, 4 |

Only the three undisturbed runs say anything. They meet the goal of 2 s, but **show no clear gain.** Why was not traced: the slowest scatter still took 3.1 to 3.2 s, against 3.3, and a patience grows on cores that are so short. The 4.8 s had probably gone with the earlier change for overloaded writers, though that run also lost its leader.
A thousand nodes were not run again. [Separate machines](real-machines.md) have their own entry.

## What stands in the way
- **The first 0.6 to 0.8 s.** That is the patience, and a lower one would move arguments off nodes that only wait for a core.
- **A get whose two holders have left** took 0.08 ms against 0.03 on one reader, and 0.12 against 0.03 on a newcomer. The goal is three times. It has two round trips in turn and sets up a search, and nothing was changed.

## Wrong guesses
- **That lazy dials to dead nodes would be the cost.** An unopened dial is the quickest sign of all. It is an open connection that hides a silence for 0.55 s.
- **That crossed dials are rare.** Producers are each other's homes, and all begin at the same moment.
- **That only a starved machine is overloaded.** By the pings that they left out, simulated nodes with a core each were too.
