# The heir of thousands of jobs froze, and then the next heir did

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Among 300 nodes, one that had put into 6,000 jobs vanished. Its heir stood still for longer than the timeout, its workers' calls raised `NodeUnreachable`, and the cluster took it for down. The next heir then inherited the same shares.

**Cause.** Each inherited share's steward called the roll of every member, and kept a record of each that answered. The work made the heir late, so its holders seemed overdue, and each steward probed up to 128 more.

**Fix.** One [survey](../surveys.md) asks each member which of up to 1,024 shares it knows, and a steward calls only those members until it needs a verdict.

**Test.** The `ManyInherited` unit tests. A third of the simulator's seeds with small limits survey from the first share on.

**Cost.** Two new messages. Members of 3.0 are still called for every share.
