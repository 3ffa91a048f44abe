# The catalog says who is a member, and silence only retires or displaces one

2027-01-10. **Stands.** The code is `members_part.h` and `enrolment.h` in `src/catalog`, and `admittance.h` in `src/node/peers`. [The manual](../docs/membership.md) has the rules.
It replaces [joining](joining.md), the founding in [catching up](catching-up.md), and all but the lock in [lives](lives.md).

## The problem
Nodes inferred their cluster from their options, from dials and from a file of acquaintances. Five open bugs each had a proof that two situations look the same to a node:
a restart [behind a cut](bugs/members-restart-together-in-a-cut.md), [behind resets](bugs/members-restart-behind-a-resetting-firewall.md) or [with new options](bugs/members-seed-with-new-options-and-no-file.md) and a cold start,
[an old life and a new one](bugs/members-thawed-node-brings-back-an-old-life.md), and [a namesake and a restart](bugs/node-two-namesakes-fail-gets.md).
An independent tester (a model) then found [copies in another cluster](bugs/members-copies-went-to-another-cluster.md), and [names that led to other nodes](bugs/members-names-led-to-other-nodes.md).

## The decision
The catalog has one row for each life, and numbers the lives in the order in which it admits them. That number, the *term*, is the one fact that gossip could not make.
It travels in every record of the view and in every handshake. The view keeps its observers and its gossip, and takes the catalog's rows as one more source of records.

## The options
Each was decided by reasoning, unless it has figures.

| Question | Chosen | Not chosen |
|---|---|---|
| How do nodes learn of members? | The catalog tells all, and none passes that on. Digests repair a node that the catalog cannot reach | Gossip alone, from a few seeds. A node could not tell when its view was whole, which is what founding guessed at |
| How does a member leave a gossiped view? | Retiring raises a second counter in its record, which outranks all that the member has said. Returning raises it again | Deleting the record. A thawed node would bring it back. A new term for each return would make a returning member look displaced in the handshake |
| Who notices that a member is long down? | Its observers, and the catalog then probes it over its own connection | The catalog's connection alone. A member that is cut off only from the catalog would be retired while all use it. Observers alone: one node that is cut off would retire everybody |
| What does the catalog probe? | The old life over its connection, for 20 ticks that the catalog has lived through. It also dials the name once | No dial. A namesake behind NAT would take the name of a paused node, to which all dials still lead, and then neither could be read. A dial for every join would keep out nodes that only read |
| What is a displaced node to the members? | Another peer, at an address that leads nowhere | The same peer, as before. Its drain's connections then replace its successor's, and gets fail. Refusing it would lose its last copies |
| Does a displaced node get its name back? | Never. It drains | When the name is free again. It may already have begun to drain, and two supervised namesakes could take turns for ever |
| Where does the id go in the handshake? | In half of the Hello's signature. That one only filters strangers, and the Proof keeps all 256 bits | A longer Hello. Versions could then not read each other's, and would hang instead of naming the mismatch |
| May a restarted node work before it reaches the catalog? | Only for its own workers | With the id and term from its file of lives. It would hold copies as a life that the catalog does not know |

## What it takes
These are single runs on loopback, on three cores of a busy machine. Starting the processes is included.

| What | Time |
|---|--:|
| A killed node is ready again, with its lock (five restarts, `T` = 10 s) | 0.05 to 0.14 s |
| The same, without it | 10.07 s |
| 100 nodes start, and each has all the others | 1.6 s |
| Ten of them freeze (`T` = 4 s, `--retire-after 8s`): `jobs()` answers | 0.001 s |
| They are down; they are retired | 3.0 s; 12.8 s |
| They thaw, and are members again | 0.05 s |
| `stop --all`, until all 100 have exited | 0.15 s |

In the simulator, 1,000 nodes that start at once have whole views after 0.12 s, and an idle one uses 0.05% of a core. With the claims and stamps of [whole lists](whole-lists.md) gone, a record of the view has 48 bytes instead of 72.

## Costs
- **A node that restarts while the catalog is away reads nothing from other nodes, and takes no copies,** until the catalog returns. Before, its observers found it within a tick.
- A restart without the lock, as after a power cut, takes `T` longer. Before, it took the name at its first dial.
- Nodes of different clusters cannot read each other's refs. Before, the secret was enough.
- A member that never starts does not show as down, since nothing lists it. A first node that is alone makes do with one copy, as a seed did.
- A node that joins is sent every life that the catalog remembers: 72 bytes each, so at most 1.2 MB beyond the members.
- `Dialbacks` stays. The catalog does not dial a free name, so only a peer's dial shows that it leads anywhere.

## Wrong guesses
- **That the catalog could prove a name by uniqueness alone.** The old test of two namesakes showed otherwise on paper: the newcomer would have been admitted after `T`, at a name that led to the paused node.
- **That hearsay of a leave is as good as the node's own word.** The catalog recorded both as *left*, and a draining node took a removal for a stop of the whole cluster. `Departures.DoNotTakeARemovalForAStop` caught it.
- **That a node which gives up waiting for its catalog is ready.** It told systemd so, as it had done for a missing seed. An independent tester (a model) then ran a rolling restart with the catalog dead: each node drained to the next,
  and the last had all the data. Such a node now serves its workers, but tells systemd and `/health` nothing until it has joined.
- **That a failed `stop --all` has failed.** The request lay in a paused catalog's socket, and ended the cluster at the thaw. A harmless request now goes first.
- **That a newcomer may wait unready for as long as its name leads elsewhere.** Whatever had started it waited too, for ever.

## Left as it is
A node that is cut off from the catalog alone loses its name to a newcomer with the same `--advertise`, though members still reach it. It drains, and nothing is lost.
To prevent that, the catalog would have to ask the observers, and after a power cut there are none.
