# A starved node fell silent while it dialed stripes

Status: fixed.

**Who found it.** The simulator, with seed 9000000023, after another change had moved its timing.

**How it showed.** A scatter raised `NodeUnreachable` for a node that ran, 16 times slower than usual.

**Cause.** That node dialed and accepted about 40 stripes in one round. Their handshakes took 1.5 s of a 2 s timeout, in which it answered no ping.

**Fix.** A node whose ticks come late dials no stripes. It is short of CPU, and not of connections. [Starved nodes](transfer-starved-node-is-taken-for-dead.md) can still be taken for dead in other ways.

**Test.** That seed, in `make test`. It fails without the fix only at the commit "Blame a peer for a delay only on evidence that this node's own link works".

**Cost.** A node that was late by half a tick gets no new stripes for a timeout.
