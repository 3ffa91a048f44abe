# A hidden namesake and its neighbour ended the jobs of a paused node

Status: fixed.

**How it showed.** In an independent attempt to break [the check of names](node-namesake-of-a-reachable-node.md), in network namespaces. A node was paused until it was down. Two machines behind one NAT then joined, and one had its name.
In 2 of 4 runs the other members dropped every copy of the paused node's job and of its worker's objects. So silence destroyed data, against promise 2c.

**Cause.** Any observer that had a member down could declare it gone, by reaching another incarnation at its name. The hidden neighbour did reach one.

**Fix.** Only an observer that had reached the old life, or one on loopback, buries it by a dial. Any other earlier life is buried by its successor, once that has been dialed and has seen no rival for 10 ticks, and no accusation for `2 T`.
While the name leads any observer to another machine, either that machine claims the name, or that observer accuses it.

The same rule ends the jobs of a life that no observer had reached, which lasted until `--orphan-time`, or for good if the node had restarted. The successor learns of such a life from the view, or from the record of one of its jobs.

**Review.** An independent attempt broke that. The hidden pair was cut off for `4 T` just after joining, and buried the rightful node, whether it was paused or healthy.
After the heal its job had ended, with both copies, and its worker's objects on other nodes were dropped. Detached objects, its worker's local ones and other nodes' jobs survived.
With ports chosen to make the neighbour its only observer, and no cut, nothing was lost in five runs.

**Second fix.** The successor waits until no member at all has been accused for `2 T`. Hidden nodes that are cut off accuse the others. If they are not, each ring has an observer that accuses one of them.

**Tests.** `test_a_hidden_namesake_and_its_neighbour_end_nothing_of_a_paused_nodes`, `test_the_job_of_a_life_that_no_observer_reached_ends_when_its_node_restarts`, and the two cuts of `test_nor_do_they_as_its_only_observers_or_when_cut_off`. All failed before. The second fix [was broken too](node-namesake-destroys-the-rightful-nodes-objects.md), and [a lock](../lives.md) has replaced both.

**Cost.** A life that none of its present observers had reached is gone `2 T` after its node's restart instead of at once, and [not while any member is down](jobs-unobserved-life-outlasts-a-restart.md).
