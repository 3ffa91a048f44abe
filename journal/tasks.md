# A task is a plain function, and the driver counts handles

2027-01-08. **Stands.**

## The problem
A pipeline that aligns, shuffles and calls variants took 58 lines of glue on Plasmid's refs, against 8 on Ray alone. It freed, placed and recomputed by hand, leaked results when a worker was killed,
and took twice as long as Ray when a machine was. [Jobs](jobs.md) remove the recomputing and the leaks. That left reading arguments, saving results, and freeing them in time.

## The options
Only the last of each pair was built.

| Question | Option | Why, or why not |
|---|---|---|
| How a task learns its job | Bound to the function | A process pool sends a function by name, so the binding would be lost |
| | `job=` in each call | Every runtime passes a keyword, and the `Driver` adds it |
| Who keeps an argument alive | A handle that pickles as its ref | Ray pickles at submission, so the handle could be dropped before the task has read it |
| | `Driver.submit` holds it until the future is done | Works with any future. A handle refuses to pickle |

What the driver may free was narrowed after it [freed results that were in use](bugs/client-driver-freed-results-in-use.md): it counts handles by ref, and spares any ref that the program has itself.

## The figures
`examples/pipeline.py` at 65be56e6, with two copies: four nodes and six workers on ten cores, in interleaved runs. It has 11 lines of glue with its import.

| Seconds | Plasmid | Ray alone |
|---|---|---|
| No failure | 2.10, 2.15 | 4.00, 3.90 |
| A worker is killed | 2.67 | 4.18 |
| A machine is killed | 16.9 | 19.0 |

That is 0.54 of Ray's time, and the goal is 0.5. The science alone takes 6.8 s of CPU in one process, or 1.1 s on six workers.
Every run gave the right calls and left nothing in the stores.

Three later pairs of runs took 2.05, 1.90 and 1.96 s, against 3.58, 3.64 and 3.43 s: 0.55. In one timed run of 2.10 s, the processes together spent 7.4 s on science, 2.0 s saving results with their second copies, and 1.1 s reading arguments.
Pickling 2,499 values was 0.4 s of the saving. So the goal needs about a third less time in the store, or saving that overlaps the next task. Saving each part of 170 KB by itself, to spare the copy into a batch, was slower: 2.32, 2.31 and 2.52 s.

On two busy cores, a task with one small argument and two copies of its result takes 0.6 ms. Saving 100,000 small parts takes 1.4 s, and reading them 0.7 s. Looking for refs in a list of a million numbers takes 0.3 s.

## Where the rest of the time goes
**The goal of 0.5 is missed, and the checks of promise 1c are about the difference.** These runs had 32 idle cores. Ray alone took 3.55, 3.31 and 3.24 s.

| | Seconds | Median over Ray's |
|---|---|--:|
| 1ad157c0, interleaved with Ray and the next two | 2.21, 2.00, 1.87 | 0.60 |
| **A list's parts are saved without being joined, and dense Arrow arrays are recognized sooner** | 2.30, 1.90, 1.86 | 0.57 |
| The same, and the driver pushes the index to every node | 2.36, 1.96, 1.96 | 0.59 |
| The second row again, on another such machine, interleaved with the rest | 1.94, 1.92, 1.81 | 0.58 |
| Hashing threads never give way | 1.92, 1.80, 1.92 | 0.58 |
| Arguments are read with `verify=False` | 1.80, 1.63, 1.61 | 0.49 |
| That, and one copy | 1.50, 1.54, 1.56 | 0.47 |

Only the second row was kept, and its gain in the whole run is within the noise. Not joining takes the page faults of saving the 2,400 parts from 101,000 to under 200. It was later undone, since it could [save wrong bytes](bugs/client-split-list-had-the-last-bytes.md). The test for dense arrays takes the pickling of one part from 137 to 106 µs.

In a traced run of 1.98 s, each worker spent 1.16 s on science, 0.26 s reading and 0.22 s saving. The index was saved after 0.08 s, and the rest is scheduling and the ends of stages.
Each of the 48 alignments has the index of 276 MB hashed again, which takes 5.3 ms on an idle node, or 52 GB/s. To [trust a recent check](verifying.md) would break 1c.

## A shorter form for tables, and the index everywhere
**At 4619e35f the pipeline takes 0.53 of Ray's time, so the goal is still missed.** These runs alternated on 32 idle cores. All gave the right calls and left nothing. A kill came after 0.7 s.

| Seconds | Plasmid | Ray alone |
|---|---|---|
| No failure | 1.78, 1.70, 1.81 | 3.33, 3.23, 3.41 |
| A worker is killed | 2.06 | 3.65 |
| A machine is killed | 16.4 | 17.8 |

Before the two changes, cd22befb took 1.70, 1.80 and 1.74 s against 3.40, 3.31 and 3.11 on another such machine, which is also 0.53. **So their gain in the whole run is within the noise.**
Traces show what each does. These are the last three of five interleaved rounds. In the first two the host was busy, and Ray took 9.44 and 5.06 s, and the three columns 3.30, 3.10, 3.24 and 2.40, 2.18, 1.95.

| Milliseconds for each worker | Neither | The shorter form | And `everywhere=True` |
|---|---|---|---|
| Pickling the parts | 43, 44, 44 | 22, 22, 23 | 20, 23, 22 |
| Loading them, without the garbage collector | 25, 24, 22 | 15, 15, 14 | 12, 14, 17 |
| The garbage collector meanwhile | 13, 20, 11 | 41, 42, 37 | 30, 40, 47 |
| Reading the alignments' arguments | 175, 161, 143 | 155, 175, 166 | 140, 108, 136 |
| The whole run, in seconds | 1.84, 1.90, 1.71 | 1.76, 2.01, 1.82 | 1.64, 1.76, 1.82 |

One part now takes 21 µs to pickle and 16 to load, where it took 73 and 40. But the collector took that gain back in these runs, and we did not find out why. In the run of 2.01 s, ending the job took 0.18 s, which was not traced either.

Science is about 1.05 s. The largest other costs are saving with a second copy (0.15 s), hashing the index (0.1 s) and the driver's put of it (0.07 s).
Not built: hashing the index while the task's other argument arrives, and starting the first stage before the index has its second copy.

## Wrong guesses
- **That pushing the index ahead gains nothing.** Whole runs are too noisy to show it. Traces put the gain at about 30 ms.
- **That a machine dies all at once.** Its node went a moment before its workers. Their tasks raised `NodeUnreachable`, which Ray does not retry, and the pipeline failed. A task now waits for a node that has run on its machine.
