# With the only other rack lost, a scatter never passed over its homes

Status: fixed. No release had it.

**Who found it.** An independent tester (a model), who tried to break [the rule of a node's own link](../own-link.md).

**How it showed.** One of two racks or machines was lost, and the catalog was in it, or on the writer's machine. Every scatter of a job raised `NodeUnreachable`, where 3.0 used the nodes that were left. So did one dead home, if none of the members that the writer observes was in another rack.

**Cause.** Only another rack's answers showed that the node's own link worked, even when all members there were down.

**Fix.** Members that are down are no bystanders. A verdict passes a home over if any member answers. A node that observes no bystander dials one.

**Test.** `LostRack.IsPassedOverOnceItIsDownThoughOnlyThisRackAnswers`.

**Cost.** In that case the first scatter waits about 7 s, and not 0.8.
