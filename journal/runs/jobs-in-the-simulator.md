# Jobs in the simulator

A review by a model that had not read the implementation wrote three kinds of seed from [the protocol](../jobs.md) and [its promises](promises-of-2.0.md), before the nodes could run them.
**No seed showed a lost primary, a freed object that came back, or a wrong byte.** They showed false, wrong and late errors, and surplus primaries.

| Kind | What is special |
|---|---|
| `jobs` | All objects are in jobs. Nodes also get SIGTERM, alone or in pairs, are removed while they live, or never return. Half of the storms are long, with links that stay stalled |
| `job-cases` | The same, after a script: one of the five hard cases, a rolling restart, or one of O1 to O14 |
| `detached` | Ordinary calls and faults, with detached objects among the workers' own. The other kinds no longer have any |

I1 is checked after every step of a node, and I2 to I4 at rest. The checks do not know who the recorders are, so every crash is taken to cost one.
Any member may hold a job's object, so an error is late `T` after the loss or after the last member fell silent, whichever is later.
O12's count of messages, O15 and O16 are not checked, and O4 is played without a shortage of heap.

## What they found
| Commit | `jobs` failed | `job-cases` failed | `detached` failed |
|---|--:|--:|--:|
| 9210b348 | 103 of 1,000 | 97 of 1,000 | 5 of 1,000 |
| 620123eb | 44 of 2,000 | 34 of 2,000 | 10 of 2,000 |
| 7dd193cc | 13 of 3,000 | 4 of 3,000 | 3 of 3,000 |
| 9b71d82e | 8 of 3,000 | 7 of 4,000 | 0 of 4,000 |
| a5e12788 | not run | 0 of 4,000 | 0 of 5,000 |

The counts include failures that were the checks' own fault (below).

| Finding | Share of the seeds of its kind |
|---|--:|
| After a job's end nobody answered for its objects, so a get waited for `T` and said `ObjectLost` | 5% |
| A false `ObjectLost` if the home and the steward were both silent for the reader, and another copy was in reach | 2.5% |
| A false `ObjectLost` at the home's first no, with no question to the steward, after a heal or behind a waiting push | 1.2% |
| A node that had restarted took puts into the job of a vanished creator (O14), or into one that had ended (O13) | 1.3% |
| A free raised if its four recorders were across a cut, though other nodes answered | 1.2% |
| `locations` waited for over `T` for a silent steward | 1% |
| A surplus primary stayed for good, since a hint that had come to nothing was not repeated | 0.4% |
| A false `ObjectLost` just after a heal, or from a restarted seed that knew no member yet | 0.2% |

## Where the checks were wrong
Each of these was changed after it had failed.

| The check | Why it was wrong |
|---|---|
| I1 counted a primary as gone when its handover began | The copy is retained until the witnesses have vouched. I1 is now checked when it becomes evictable, and when its node exits |
| Each share had its own quota, on the node that the put named | A job's shares have one, and a draining node passes the put on |
| A scatter had to succeed for its own draining node | Only a put is passed on. A scatter names its nodes |
| A call to a removed node had to outwait a short cut, and a job made there before it heard had to live | A removal fails what waits for that node, and ends its workers' jobs |
| Every object of an ended job had to give `ObjectFreed` | A ref does not name its job, so one that was lost before the end may stay lost |

## The models' mutations
Twelve of the 16 in `tests/models/heirs.py` are in `tests/sim/planted_bugs.toml`. Two concern a commit, and two the number and age of a drain's confirmations. Those have no entry.

Five were run, at 316e4bbb, with 1,000 seeds each. Four were caught within 220 seeds. `drain-takes-its-records-with-it` was not. The other seven apply, and have not been run.

The case `recorders_leave_together` now catches that one, three times within 96 seeds. Its first three versions did not: they paused or cut off the node that stays, which had the record already or still got it from its kernel. It is now restarted.
A put that returns before its commit is caught at once.

## As strict as for a worker's object
The checks of deadlines, locations, homes and repairs had left jobs' objects out. A founder is now held to all of them, and only the home is excused once an heir may have acted. With 3,000 seeds of each kind, that and the commit showed:

| Seed | Fault | Fix |
|---|---|---|
| 17000000509, 17000001435 | A home that had declined another copy gave way to a drain's new primary | Only a home that drains gives way |
| 17000002120 | A draining node never heard of a job's end, so its commit was refused for ever | A holder answers `Describe` and `Commit` with the end |
| 17000002749, 19000002237 | A draining node's put failed at once, when a crowded node declined to promote a copy that the drain had just sent it | That node is asked again, on terms that wait for room |
| 17000001680 | A drain counted a node of unknown rack as a new rack | It counts as a shared one |

## The promise check, by those who made the fixes
| Seed | Commit | Profiles | Violations |
|---|---|---|---|
| 5401 | 095eb1ec | 9 | 1 `job_lives` and 2 `gone_after_free`, both fixed. 1 `sigterm_drains`, not traced. The rule now excuses a drain that says it waited only for workers, while a machine was dark |
| 5402 | 095eb1ec | 8 | 2 `unreachable_cause`, [fixed](../bugs/node-two-behind-nat-share-a-name.md) |
| 5403 | about 176e65b3 | 6 | none |
| 5404 | about a0684ed6 | 8 | none |
| 5303 | about a0684ed6 | 3 | 2 `copies_in_time` in `choked`, not traced. Other work shared its two cores, and stalls covered 90% of both calls |
