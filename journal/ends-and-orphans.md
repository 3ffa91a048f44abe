# Ends are kept as ranges, and a holder asks before an orphan gives way

2027-01-09. **Superseded** by [jobs in the catalog](jobs-in-the-catalog.md), which keeps only what counts as a use. Built in 09a89e15. It replaces rule J4 of [jobs](jobs.md), and the forgetting of records there.

## The problem
`--orphan-time` did two things: it let a job's objects go, and it let the record of an end go. Independent testers (models) broke both.
[A job in use lost its objects](bugs/jobs-in-use-can-pass-for-orphans.md), and [a node that was away for longer brought an ended job back](bugs/jobs-ends-and-frees-are-forgotten.md).
Yet even an hour of ends [filled a heap](bugs/jobs-ended-ones-fill-the-heap.md), at over 1 KB each. Of the options below, only those marked as built were run.

## Orphans
| Option | Outcome |
|---|---|
| Count the absence of the creator's node in the view, and send word of uses. Built, and patched twice | Each kind of use needed a hook, and each holder had to be listening at that moment |
| Only ask the members before a drop | A use is forgotten when its node restarts, and on spot machines that is the usual case. A new node cannot tell "unused" from "I was not there" |
| Only gossip the time of the last use | A holder that was paused, or is a guest, acts on an old time |
| **Both. Built** | The record carries the time since the last use, and the lower wins. The question is the `AskJob` that puts already had |

The creator's connection counts as one more use. So the view has no part in it, and the rules for displaced creators, strangers, starved nodes and inherited counts are gone.
What is open is noted once a round, an eighth of `--orphan-time`, so the end of a view or a call needs no hook. The limit is a round and a half longer to make up for that.

Workers' objects have the same clock and the same trigger. Their question stays separate, since only the owner can answer it.

## Ends
| Option | Outcome |
|---|---|
| Forget an end after `--orphan-time`. Built | Wrong after a longer absence, and unbounded within it |
| Keep it until every member has heard | A vanished machine never hears |
| A returning node serves a job only once a member confirms it | If no member knows the job, it has either ended, or was made beyond the cut, or all the others have crashed. To hide it loses data in two of three cases. And each half of a split cluster takes the other for the one that was away |
| Keep the ids of the last N ends, at 8 bytes each | A service with a job for each request overruns a megabyte in minutes |
| **Number the jobs and shares of each node's life, and keep ranges. Built** | 2,001 jobs with a share each take at most three runs, and so does any other number |

An end is then proof that never lapses, and needs no guess about who was away. The worker used to draw the id, and now asks its node for one.
Shares are in the same set, so every node answers `ObjectFreed` for a ref of an ended job. The recorders no longer keep an end as a free of all numbers.

| Record | Where | Bound |
|---|---|---|
| Ends | every node | One run for each 8 KiB of `--heap`, from 1,024 to 65,536, beside those that living jobs split. A life takes one to three. The life whose last end is the oldest goes first |
| Frees of a share that has objects, or whose founder runs | four recorders | None are forgotten |
| Frees of a share that has long been empty | four recorders | One share for each 48 KiB of `--heap`, from 128 to 8,192 |

**What remains.** A node brings something back if it stays away while the records pass those bounds, or if every node that had the record crashes before it can be retold.
Nothing can then tell its copy from the last one of a living object, and keeping data comes first. The object is listed, and can be freed again.

## Wrong guesses
- **That single frees were safe.** The tester's cut brought none back, but only because their founder was still running.
- **That a record's bound must be a time.** What grows is the number of records, so that is what to bound.
