# A second node with the same name can still destroy the rightful node's objects

Status: open.

**How it showed.** An independent attempt to break [the last fix](node-namesake-buried-a-paused-node.md), at cbe0a83b, with the machines of `tests/cluster/test_names.py`. A seed and the rightful node form a cluster. On another machine, a neighbour and a node with the rightful one's name then join.

| Set-up | Runs | Result |
|---|---|---|
| The rightful node is paused. All can dial the neighbour, whose port is chosen so that it is the name's observer on all five rings | 4 of 4 | Its job and its workers' objects on other nodes are lost |
| The same, but the rightful node is healthy | 2 of 2 | It exits with `name_taken`, and the same is lost |
| The rightful node is paused, the neighbour is hidden too, and the seed stops on SIGTERM for `5 T` | 1 of 1 | Its job is lost |

The controls lost nothing.

**Cause.** Probably that a dial from the namesake's own machine passes for proof of the name. The fix waits for an accusation, and here nobody makes one.

**Why it is open.** Each of three fixes added a condition, and each was broken. A new life should probably not end the old one's objects on its own word at all.

**Test.** None yet.

**Cost.** None.
