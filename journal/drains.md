# A holder gives up a primary by pushing it, and SIGTERM drains

2027-01-08. It stands. This is the holders' side of [jobs](jobs.md): the rules H1 to H3, D1, D2 and P3. P1 and P2, the commit, were built afterwards, and that record has them.

## The problem
A holder let go of a primary on its owner's word, after two rounds in which the owner had the other holders hash and answer a probe. That is safe with one owner, and a job may have two stewards at once, or none.
A drain waited for every owner, and SIGTERM did not drain at all. With 30 s of notice, 120 of 120 surviving tasks of `wave` failed, and a rolling restart lost 400 of 400 detached objects.

## Handovers
| Option | What it takes | Built |
|---|---|---|
| The owner inspects | `Inspections`, `AskSaved` and `Saved`, and a second mechanism for jobs | until 392d3606 |
| `AskToVouch` and `Vouch`, as planned | Their own windows, repeats after a reset, hashing in steps from memory and disk, and the check of the witness's name | no |
| **An offer as the question** | One more kind of terms, `kVouch` | 392d3606 |

An offer's receiver already hashed a copy that it had, refused while draining, waited for a dial-back, and said `Stored` only of a primary. That is H2.
With other terms, the same offer also makes the missing copy, so a drain of a job's object moves and confirms it in one step, with no second hash.

H3 needs no code. A witness whose copy is retained refuses. The holder names it to the owner, whose promotion ends that witness's handover.
The cost is that a holder must now reach the witnesses of a worker's object itself. Before, it was enough that the owner did.

I1 needs no freshness, but promise 8a does: a node that took an early copy may die during a long drain. The old second round asked about every object again. A roll call asks each witness once.

`Retained` and the count of retentions went too. `PromotionGate` and `HolderChecks` stay, since they guard cached last copies, which I1 does not cover.

| What could undo the confirmation | Why it does not |
|---|---|
| A `Demote` is late, or rests on old news | It makes nothing evictable |
| A witness has died or restarted unnoticed, or its copy has gone bad | It counts only if it has hashed its copy since the handover began, both in memory and on disk |
| Two nodes drain at once, each counting on the other | Each stops vouching before it asks |
| A copy is promoted during its handover, vouches for another, and is demoted again | That begins a new handover, and answers to the earlier one do not count |
| An answer lay in a socket through a pause | Answers lapse after `T/2`, and a roll call after two ticks. Each limit doubles when it is missed, so slow links only cost a few more rounds |
| A second node has copied a holder's name, or one node has two addresses | A node vouches only once [a dial to its name has reached it](../docs/protocol.md#dialing-back), and it answers under one address only |
| The drain is cancelled, or started again | All answers are forgotten |
| The owner wants a copy promoted after its handover, since that copy is now the last | The node retains it, and begins a new handover |

## Drains of jobs' objects
D1 has the draining node ask its partners what they hold. We ask the steward for a hint instead, and wait a second for it. After a few moves the other primary need not be on a partner, and only the steward knows where it is.
Without a hint the node makes all `copies` anew, so a dead steward costs bytes and no data. An object with one copy needs no hint. The poll of partners was not built.

| Open point | Decision | Test |
|---|---|---|
| O2: a cached copy is the last | Every cached copy has a handover. Without witnesses it is handed on as a primary | `test_a_cached_copy_that_has_become_the_last_is_handed_on` |
| O5: a drain's copy evicts a last copy | Its offers tell of a loss until that taker has stored one. Only a steward's answer ends the doubt, as before. A taker whose room is in doubt declines within a second, so a drain waits for an heir only if no node has other room | `test_a_drain_evicts_no_last_copy_of_a_job_whose_steward_has_just_died` |
| O9: a member that has said no cannot vouch | It went with L3, which the steward's roll call replaced | |

### Which partner takes a copy
`plasmid bench restart --objects 300` restarts 16 nodes in order of address, at 1 Gbit/s. These are single runs on a busy machine, with one copy and with two. No object was lost in any.

| A restarted node's share, against another's | Moves of a byte | Fullest node afterwards, over the mean | Commit |
|---|--:|--:|---|
| All | 1.13, 1.11 | 3.02, 3.11 | 74fbaa50 |
| **Three times** | **1.42, 1.41** | **2.21, 2.17** | 3c9dd87a |
| Equal | 1.68, 1.69 | 1.75, 1.74 | the same, with `kShareOfRestarted` at 1 |

All meet the goal of 2.5. The fullest node bounds the next gather, and must fit its own next drain into 25 s. With equal shares, the last nodes of this restart have the most to move instead. We chose the middle.

`wave` with notice, one run at 5c781766: no task failed, the wait was 1.00 times the calm one's, and later reads 0.98 times.

## SIGTERM
The node exits when its drain is confirmed and its workers have left. It gives up early if every other member is draining or gone, but only after 2 s: in a rolling restart of two nodes, the other has only just come back.
At first it also left at a deadline of 25 s, whatever remained, and quotas bound it. That lost data, so [it now stays for last copies](last-copies-in-drains.md).

A job's put on a draining node is published as cache and pinned. The node is its steward, so the usual repair makes all its primaries, and the put returns then. A dataset's put takes the same path.

## Puts without a commit
This was the first decision. Since then every put that leaves its node [has a commit](bugs/datasets-put-whose-node-dies-at-its-end.md), but for a scatter with one copy.

A put returns once each holder has confirmed a primary, so I1 holds with no commit. A put that raises is freed by its client, and `OpenPuts` frees those of a worker that ends.
Without that, a killed scatter would leave records of objects that never reached their homes, and a killed put would leave one copy in a job of two.

What a commit would add is the case in which the putter's *node* dies. Copies that had landed then stay. They are whole, `refs(job)` lists them, and they end with the job. In the standing job somebody must free them.
A commit narrows that window from a call's unfinished batches to one round trip, and cannot close it. It would add a third role that the census, vouching, reads and drains must each pass over, and a new way for a put to fail when its holder begins to drain.
We left it out for those reasons and for lack of time. **Its cost against the goal of 1.05 was not measured.**

## Wrong guesses
- **That a steward learns of a drain from the view in time.** The new primary's report came first, so the steward demoted that one and ordered a third copy (simulator). The draining node's question now warns it.
- **That a draining holder can ignore `Demote`.** The simulator then found surplus primaries at rest in 2 of 1,800 seeds, and in none once it obeyed.
- **That one question to a steward is enough.** A restarted steward drops questions during its census, so drains waited out the second: a median of 1.46 s with two copies, against 0.26 s with one.
  The question is now repeated every 125 ms, and on loopback seven of eight drains take under 0.2 s. On capped links some still took over a second, for a reason that we did not find.
- **That restarted nodes should take everything.** See the table.
- **That every handover that succeeds is progress.** In the promise check, drains with a patience of 4 s ran for up to 42 s while most nodes drained. Now only a new minimum of unconfirmed copies counts, or bytes that have not moved before.
