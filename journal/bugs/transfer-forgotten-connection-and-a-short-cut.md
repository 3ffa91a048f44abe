# A short cut gave an error if the connections had gone silent just before

Status: fixed.

**How it showed.** In a tester's check of the promises, a firewall rule dropped the packets of one node's existing connections, and let new ones pass. A cut began `0.52 T` later, and seven calls failed `0.38 T` into it. That cut was long, so they had to fail in the end.
But two real nodes gave `OwnerDied` for a cut of `0.47 T` too, if it began 0.4 to `0.5 T` after the connections went silent (2b).

**Cause.** Only TCP's limit replaced a silent connection, 8 ticks after the ping. A cut that began just before then outlasted the 16 ticks that a party has. A get was safe only if it had to dial its probe link, which is a new connection. A call that moves no payload dialed none for 11 ticks.

**Fix.** The detector asks TCP whether the peer's kernel has stopped acknowledging. If so, and the path is short, a ping that is open for 2 ticks goes on the probe link too. A probe link in that state is replaced when the proof is 4 ticks overdue. A paused node's kernel still acknowledges, so a pause costs no dial.

**Test.** `ForgottenConnections.*`. With two real nodes, gets and calls of `locations` met such a cut at eight moments, with and without an old probe link. None of the 32 failed. Before, `locations` failed at three of those moments in both cases, and so did a get with an old probe link.

**Cost.** A cut of over 2 ticks makes each node that waits across it dial a probe link, which used to take 11 ticks. Long paths and slow links are left as they were, since a queue delays acknowledgements too. There the two faults count as one long silence.

**Failed attempts.** A probe link for every ping that is open for 4 ticks makes a crowd dial a node that has only paused. It also does nothing for a probe link that is silent itself.
