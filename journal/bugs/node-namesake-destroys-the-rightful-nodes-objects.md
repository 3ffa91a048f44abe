# A second node with the same name can still destroy the rightful node's objects

Status: fixed.

**How it showed.** An independent attempt to break [the last fix](node-namesake-buried-a-paused-node.md), at cbe0a83b, with the machines of `tests/cluster/membership/test_names.py`. A seed and the rightful node form a cluster. On another machine, a neighbour and a node with the rightful one's name then join.

| Set-up | Runs | Result |
|---|---|---|
| The rightful node is paused. All can dial the neighbour, whose port is chosen so that it is the name's observer on all five rings | 4 of 4 | Its job and its workers' objects on other nodes are lost |
| The same, but the rightful node is healthy | 2 of 2 | It exits with `name_taken`, and the same is lost |
| The rightful node is paused, the neighbour is hidden too, and the seed stops on SIGTERM for `5 T` | 1 of 1 | Its job is lost |

The controls lost nothing.

**Cause.** A dial from the namesake's own machine passed for proof that the rightful node had ended, or that it had the wrong name.

**Fix.** Each of three fixes had added a condition. Those are deleted, and [no dial ends anything](../lives.md). A lock proves a restart, and only a newcomer stops.

**Tests.** `test_a_namesake_that_the_only_observer_reaches_ends_nothing`, `test_nor_does_one_whose_seed_is_away` and `test_a_node_with_objects_stays_when_an_older_namesake_comes_out_of_a_cut`. All failed before.

**Cost.** After a power cut, what the earlier life's workers owned stays for `--orphan-time`, or until `plasmid remove`.
