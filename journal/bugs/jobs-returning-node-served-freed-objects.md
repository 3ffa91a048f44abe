# Just after its return, a node served objects that had been freed

Status: fixed.

**Who found it.** It was suspected by reading, and the simulator and a test then showed it.

**How it showed.** A holder was paused or cut off, alone or with its rack, during a free. In its first moments back it served the object to readers on other nodes. A thawed node also opened a freed dataset.

**Cause.** The only guard was a wait of `T/5` for whole gets on a thawed node. A read also never looked at its own node's freed set.

**Fix.** For `2 T` after a return, a copy that the returning node kept or sent is shown only once the recorders that stayed have been asked (`MissedFrees`). That holds for gets, ranges and datasets, and replaces the wait. The reader judges who was away, since a rack does not know that it was. Recorders that stay silent for `T/5` fail no read, so a node that reaches none of them still serves its copies (7a).

**Test.** The simulator's `holders_miss_an_end_and_frees`, which failed 4 of 3,000 seeds of `job-cases` before and none of 4,000 after, and `test_a_thawed_node_opens_no_dataset_that_was_freed`.

**Cost.** Such a read takes one more round trip, and at worst `0.4 T` longer.
