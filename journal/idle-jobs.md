# A steward runs only when it has work

2027-01-10. **Stands.** Built in 488d6277.

## The problem
A node has a steward for each job that it has put into. Each round of the `Core` walked them all three times: to flush them, to ask whether they were flushed, and for their deadlines.
Every steward of objects with two copies also woke five times in a timeout, only to see whether it had been paused, and each waking was a round. So an idle node's work grew with the square of its jobs. An independent tester (a model) found it.

## What was built
- Stewards are on an `Agenda`: a list of the ready, a list of those that need ticks, and one ordered set of timers. Whatever can give a steward work wakes it, including any use of its inbox.
- The node notices a pause once, for all its stewards. A worker's directory keeps its beats, since a worker can be paused alone.
- The review of all shares, which comes eight times in `--orphan-time`, takes 256 in a round.
- A holder files its feeds by their target and by their founder, so a new view or a reset touches only the shares that it concerns. The heir of an absent node is ranked once for a view, and not once for each share.

The figures are from ten nodes with encryption, on three cores of a busy machine. One node has put one small object into each job. Each is one run, and the times are medians of 1,000 calls. They are for the first three changes, which were not measured apart.

| Living jobs | 0 | 100 | 300 | 1,000 | 3,000 |
|---|--:|--:|--:|--:|--:|
| A plain put, µs: before | 7 | 13 | 24 | 105 | 881 |
| after | 5 | 7 | 5 | 5 | 6 |
| A remote get, µs: before | 57 | 75 | 98 | 650 | 1,551 |
| after | 40 | 42 | 37 | 38 | 51 |
| Idle CPU, % of a core: before | 0.12 | 0.67 | 2.1 | 12 | 80 |
| after | 0.12 | 0.30 | 0.39 | 1.0 | 1.2 |

With the catalog, at 6ec663c6, ten nodes on loopback gave 5.5 to 6.6 µs for a put beside no job, and 6.1 to 7.5 µs beside 3,000, in three rounds each. Once the shares had closed, idle CPU was 0.08% and 0.09%.

## A change of the view
At first this still woke every steward, and each walked all members. A join cost the node with 3,000 stewards 16 ms.
Now a steward catches up with the view whenever it is woken. A change wakes only heirs, founders with work in hand, and those that have dealt with the member concerned. A new rack wakes all, since copies then spread.
In five joins beside 3,000 stewards, the node then used 3.6 to 5.8 ms of CPU in 1.5 s, against 3.7 to 7.2 ms when idle.
Stewards read the node's own ring: with a snapshot each, the sleepers could have kept thousands of old ones.

Not built: a list of changes in place of the walk over a woken steward's holders. A producer of the main job has dealt with every member, so its 32 stewards all wake, at an estimated 0.1 ms each, at most 20 times a second.
