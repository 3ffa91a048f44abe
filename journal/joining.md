# A node joins through any member, and only a silent node can be removed

2027-01-08. **Replaced** by [the catalog](members-in-the-catalog.md). This is the operator's side of the view of the cluster.

## The problem
Adding a node meant editing `--peers` on every machine and reloading every node. Nothing could declare a dead node gone, so what its workers had owned stayed for `--orphan-time`.
With a view in every node, four questions were left. None is a matter of speed, and only the chosen answers were built.

## The options
| Question | Chosen | Rejected, and why |
|---|---|---|
| What if the seeds refuse the node? | It surveys up to three before it commits its store, and exits if all that it asked have another secret, version, name or setting of encryption | Logging the refusal: the node would be `ready`, take puts, and never be a member |
| What if no seed answers? | It starts, shows its seeds as down, and keeps dialing them and looking their names up | Exiting or blocking: a scheduler starts all nodes at once, in any order, and the seed itself has the same command line |
| When may the first worker connect? | If a seed has answered, once the view has come, or after 5 s | At once: the first `put(copies=2)` after `ready` would race with the gossip |
| Who may be removed? | A node that does not answer a survey now. `--force` skips that question | Any node: a mistyped name would free a living job's objects. Only a node that the view has down: the view lags a death by most of `--timeout` |

`nodes()` is answered from a list that the node pushes to its workers, so it never blocks. Building that list is a pass over all members, up to eight times a second.
So a node without workers or `--http` builds none, a worker parses one only when a call needs it, and a worker that does not read is sent only the latest.

A node in `--peers` that is gone still makes `plasmid status` exit with 1, as a stopped node did in version 1. A node that had only joined disappears from it.

Two nodes behind a NAT that advertised one address both joined, and nothing said so: each could dial out, and so refuted its observers. A node now logs `name_unreached` if no member dials it within `2 T`.
It does not exit, since an overloaded seed or a one-way cut looks the same.

## What it takes
These are single runs of a script that starts every node with `--join` of the first, on three cores of a busy machine, with the default `--timeout` of 10 s. The times include starting the processes and asking each node.

| Nodes | Starting the processes | Until every view is complete | Until all know that a tenth have died |
|--:|--:|--:|--:|
| 200 | 1.8 s | 2.5 s | 6.8 s |
| 1,000 | 80 s | 244 s | 21 s |

With 333 nodes to a core the views still converge, but four times more slowly than the square of their number would explain. The cause was not traced.

## An independent attempt to break it
An independent review ran 18 cases on clusters of up to 12 joined nodes on loopback, with `--timeout` at 2 s and no load. They covered:
- objects and datasets with two copies, while three of five nodes, the seed first, were killed, removed or stopped in turn;
- a paused node that was removed and came back, and `remove --force` of a healthy one;
- repeated restarts at one address, and a seed that restarted without `--join`;
- replacing nodes by join, drain and stop, and opening a dataset as a new node's first call;
- `--peers` beside `--join`, and a reload that dropped a peer which held the only copy of an object and of two datasets.

No get gave wrong bytes, and nothing that a remaining member owned was lost. It found:

| Finding | Outcome |
|---|---|
| On a node that had yet to join, a dataset's free succeeded with nobody told | [Fixed](bugs/datasets-free-before-joining.md) |
| A seed that was removed, and restarted without `--join`, gave `ObjectLost` for a dataset until a member dialed it | It cannot know of a cluster. The manual now says to give it `--join` |
| `datasets.ls` on a node that has yet to join is empty, with no error | Left: it lists the nodes that answer |
| A removed node that came back had lost an object whose only copy was elsewhere. Its others gave `OwnerDied` meanwhile, and could be read again afterwards | Left: that is the stated price of a removal |

## What it costs
A start takes up to 3 s longer if one of the first three seeds is silent. Members that have only joined are shown by address, since the view carries no host names.
