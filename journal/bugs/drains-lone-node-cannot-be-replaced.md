# A lone node cannot be drained to the node that replaces it

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A lone node has a dataset or a job's object with the default copies, and a second node joins. `plasmid drain` on the first then fails for want of a third.

**Cause.** Since 0b01ed47 the default is two copies even on a lone node. A put makes do with one, but a drain asks for both.

**What was tried.** No fix was built.

**Test.** `test_a_lone_node_can_be_drained_to_its_successor`, expected to fail.
