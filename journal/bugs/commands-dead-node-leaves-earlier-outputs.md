# `plasmid run --copies` leaves its earlier outputs if its node dies for good

Status: open.

**How it showed.** By an independent review. With `--copies 2`, the node was killed while the second output was being put. The run exited with 125, and the first output stayed on the other node, against promise 10g.

**Cause.** Each output is a put of its own, which is final once it has given its name. A run can free it only through its own node, and [waits 20 s for that](commands-restart-between-outputs.md).

**Why it is not fixed.** No design closes it: to the other holders, a node that dies just before the run has heard of its success [looks like one that dies just after](datasets-put-whose-node-dies-at-its-end.md).
The window could shrink from the time of the later puts to about a round trip, if all outputs stayed provisional until one call made them final. That was weighed and not built. It needs a put of several datasets in the client,
the node and the holders, and keeps finished copies in a state in which a pause or a drain can lose them. Freeing through another node is no way out, since a worker talks only to its own.

Three ways that need no new message were weighed too, and none closes the window. Putting the outputs side by side leaves the time by which the largest takes longer. Putting the largest first leaves the time of all the others.
Putting each with one copy first, and again with all its copies afterwards, takes twice the room and leaves the second round as it is. To save outputs all or none through a node's death, write them to one directory and make that the only output.

**Test.** `test_a_node_that_dies_for_good_between_two_outputs_leaves_neither`, expected to fail.

**Cost.** None. Nothing is lost and no names file is written. The error names each output that may be left, for `plasmid free`.
