# A put with copies waited for ever on a node that kept restarting

Status: fixed.

**How it showed.** An independent tester of earlier fixes found it. A node behind a TCP proxy restarted every `0.7 T`, sooner than it could take its copy. The put still waited after `20 T`, although two other nodes had room.

**Cause.** Each restart cancelled the placement, which was no refusal, so the same node was chosen again. Behind a proxy no dial is ever refused.

**Fix.** A second restart that cuts off a placement counts as a refusal, until the owner has no repairs left. The first may be old news.

**Test.** `PutToARestartingNode.*`.

**Cost.** If that node is the only candidate, the put raises `NodeUnreachable` at its third restart.
