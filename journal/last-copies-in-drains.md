# A node never leaves by choice with a last copy

2027-01-09. It stands. It revises the section on SIGTERM in [drains](drains.md).

## The problem
Independent testers (models) showed over a dozen ways in which SIGTERM lost saved objects, each with exit status 0: slow links, small objects, quotas, full partners, two nodes leaving at once.
They had two causes in common. The node left at 25 s whatever remained. And a drain knew only "has all its copies elsewhere", so it could not tell a missing second copy from a loss.

## The decision
`Handovers::last_copies()` counts the copies for which no node in service has vouched in this drain. The order of the drain, the exit, its status and the log all follow from that count.
A roll call shows that the nodes which vouched still live before the node exits.

| Question | Chosen | Rejected |
|---|---|---|
| When to leave | When no last copy remains | A longer deadline, or one that progress extends: a full cluster makes no progress until somebody frees objects or adds a node |
| How long to wait for second copies and for workers | 25 s, as before | For ever: one of two nodes could never leave. Repairs make up the copies |
| How to know that the whole cluster stops | A flag in each member's record, set by SIGTERM | The flag for draining: a drain by hand sets it too, and can be cancelled |
| How much moves at once | Two objects, or 8 MiB, or a quarter of what has arrived, whichever is most | A fixed window: 8 MiB is 3 s of a slow link, and under a millisecond of a fast one |
| Two leavers that hold the same object | Both rank the takers by a hash of the object | Asking the steward, which is often one of the two |
| A taker that makes no progress | Another, after six ticks, and twice as long each time | A check for each cause: heap, disk and link had each failed differently |
| The room for reading spilled objects back | A last copy takes it only after SIGTERM | In a drain by hand too. That was built first, and broke `test_a_drain_of_datasets_leaves_room_to_read_back`. Such a drain can fail and lose nothing |

Only the last of the rejected options was built. The others were rejected by reasoning, and not measured.

## Costs
- A stop can take until the platform's SIGKILL. So does that of a cluster's last node, if the others left more than a timeout earlier, or if one vanished within 60 timeouts. SIGINT ends it.
- The objects of a node's own workers end with their connections, so it does not stay for them. They [count towards its status](bugs/drains-status-hides-local-workers-objects.md).
- An object with several copies takes two passes, and its first witness hashes it twice. The time was not measured.
- A job can exceed its quota on a node. An object that has taken the room for reading back stays there, and only a dataset moves on.
- Leavers do not wait for each other. One's second copies can take room that another's last copies need, and that other node then stays.

## Wrong guesses
- **That the first copy can go anywhere.** Without the steward's hint it may land in the rack of the other copy (simulator, seed 20000500026). The second pass now discounts it.
- **That a steward hears of a new primary before it hears of the demotion.** [It often did not](bugs/drains-sent-objects-twice.md).

## A worker that does not move its copies
At first a worker whose node was down kept nobody, since spot machines vanish all the time. [A pause then lost its objects](bugs/drains-leave-a-paused-owners-primaries.md).
The leaver now makes one primary itself, with the offers that it uses for jobs. That needs no new message: any holder reports a new copy until its owner answers, and the answer says what has been freed.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| When | The worker has moved nothing for 2 s, whatever the reason | When its node is down: a paused worker, or one whose quota is used up, would still keep the node for ever |
| In what order | After all other last copies, and before any second copy | With them: most silent workers have vanished, and their objects would take the link from jobs' results |
| A cached copy | It moves only if no home vouches for it. The homes are asked until the questions have cost as many bytes as the copy has | Moving all cache, which would turn a store of it into primaries elsewhere |
| No member takes it | The node stays, until the worker has been silent for `--orphan-time` | Leaving after 25 s, which loses it to a pause |
| In a drain by hand | Nothing moves without the worker | Only the worker knows how many copies there must be, so the drain could not succeed anyway |

An owner used to record every copy that it had not ordered as cache. It now takes one that is reported as kept for a possible primary, or a surplus one would never be demoted.
