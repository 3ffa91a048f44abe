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

## Wrong guesses
- **That a machine dies all at once.** Its node went a moment before its workers. Their tasks raised `NodeUnreachable`, which Ray does not retry, and the pipeline failed. A task now waits for a node that has run on its machine.
