# A node answers for the cluster only once it has caught up, and no view ends a job

2027-01-09. **Partly stands:** [the catalog](members-in-the-catalog.md) has replaced founding. The code is `src/cluster/membership/membership.h`, `src/node/peers/removals.h` and `src/store/proof.h`.

## The problem
Independent testers (models) showed some twenty losses and wrong answers with one cause: a node took what it happened to know for the truth about the cluster.
Four separate notions stood in for "I know enough": youth, having yet to join, a seed's first answer, and unknown peers. Each call heeded a different few. Random faults had found none of the losses.

## Catching up
[The manual](../docs/membership.md#catching-up) has the rule. The options were weighed by reasoning, and the reproducers judged the result.

| Question | Chosen | Rejected |
|---|---|---|
| When has a node the whole view? | A member says `Joined` after its records | "It has heard of another node": two nodes that restart together would vouch for each other |
| When has it all the jobs? | A listing compares digests, and asks one member for each digest that differs | An exchange at the start: it costs idle nodes connections, and says nothing after a pause |
| How long may `ready` wait? | `T`, and 5 s at most | All of `T`: a worker gives up on a node's first answer after 10 s |
| Who finds a restarted node whose seed is away? | Members, which dial the absent in four lanes | One queue: a seed waited about a minute behind 60 dead machines |
| What tells two clusters apart? | A digest of the `--join` or `--peers` of the member that is sought | A random id, adopted at the join: a new node has none yet when the wrong cluster dials it |

## A job's end
Only the driver's close or exit, `end_job` and `plasmid remove` end a job. The node that is asked to remove another writes the ends itself, so no node infers one from its view.
A crash with [the lock's proof](lives.md) was to end jobs too, as before. But the lock proves the node's end and not the driver's, and two copies are meant to survive a crash.

A removed node that rejoins was to close its workers, and issue new owner ids. That was not built: closing a living worker frees room that it may still be writing, and destroys objects that survive today.
With jobs out of the view's reach, only a worker's new copy on a node with a stale view was at risk. That holder now asks the owner before it drops the copy.

## Expiry
Orphans go only when room is short. The `Core` decides that in one place, for workers' objects and jobs' alike. The two still count silence separately, since a stopped driver's node can vouch for its job but not for its objects.
An orphan's lease stops probing, or a node would dial every dead spot machine for ever. So its owner is asked once more before the drop.

## Costs
- A cold start with `--join` takes up to 2.5 s longer, and so does a restart with no other member up.
- After its driver's node has stopped, a job stays listed until someone ends it.
- A put that needs orphans' room waits 1/16 of `--full-timeout` and up to 2 s more. All the node's orphans then go, not just enough.
- The last node of a cluster whose other machines are silent raises for listings and ends, until they are removed.
- A member's record has 48 bytes instead of 40. A node makes up to 8 dials a second to the absent, instead of 2.

## Wrong guesses
- **That hearing one member entitles a node to remove another.** Two nodes that were cut off together removed a running driver's node. The asker now counts who went down together.
- **That a removal may end the jobs of earlier lives.** Their drivers had reconnected, and were using them.
- **That a node which was told of no cluster is anybody's.** Once members dialed those that had left, they took over a new cluster's first node.
