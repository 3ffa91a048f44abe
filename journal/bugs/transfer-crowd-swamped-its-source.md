# A crowd of readers filled its source's link with needless answers

Status: fixed.

**How it showed.** In the simulator, among 1,000 nodes, readers got `OwnerDied` for a healthy owner. At seed 288999 of version 1.0, and at 269999 later, the source of a broadcast had a link of 4 MiB/s and was cut off for less than `T/2`. At 259999 a slow node gathered from 300 others.

**Cause.** The pongs waited in the node's own queue for longer than the timeout, behind four kinds of waste.
After a cut, each reader asked for the whole list of holders as soon as the first, short list came, since the pause between the two ran from the question. That made 90,000 `Found`.
A checked read, which is now the default, probed the home as well as the owner on it, which doubled the pongs.
An unanswered ping was repeated five times while nothing could have changed.
And readers asked again for neighbours, since a node that is probed only through its owner is never suspect.

**Fix.** The holders of a late list get their time before all are asked for, and all are asked for only after a list that was not complete. An owner's probes stand for its node's. A ping is repeated once, and again only when a pause or cut should be over. A source whose owner's pong is overdue is not asked for neighbours.
With `T` = 2 s, a source of 1,000 readers failed at 700 KB/s, and now copes at 450. Slower ones [still fail](transfer-too-slow-for-its-crowd.md).

**Test.** The five unit tests `InACrowd.*`.

**Cost.** A connection that is dropped while its peer is already silent may be noticed up to 6 ticks later. After a late list, holders beyond the first eight are probed half a tick later.

**Wrong guesses.** That the failures of version 1.0 were those of [a slow reader that floods its own link](transfer-pings-swamped-a-slow-link.md). In all six, the swamped node was a broadcast's source.

**Review.** An independent review killed and froze a node that was both home and owner of 40,000 objects at the end of a gather. `OwnerDied` came within a timeout. It checked the other changes by reading only.
