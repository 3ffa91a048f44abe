# Choices made before anything ran

**Stands in part:** since 2027-01-05 a pair of nodes may have a second connection, for the probes of [one failure detector](failure-detector.md).

These were decided by argument, not by a race. Each says what would change our mind.

## Plain structs on the wire, not FlatBuffers
A job sends millions of messages of 16 to 80 bytes, all of fixed shape, and nodes of different versions refuse each other
anyway. A schema would add a table and a verifier pass to each and buy evolution that we do not use. `Plain` rejects a
struct with padding at compile time, and a unit test pins each size. If mixed versions must ever talk, this is wrong.

## epoll, not Asio
The node's loop is "take every event, decide once, then write once to each peer". That batching is the design, and with
completion handlers it has to be rebuilt on top. The wrapper is about 150 lines. io_uring has not been tried.

## A frame's head is at least 128 bytes
A reader may not take payload into a buffer, so it must know where the head ends before it reads. With a length prefix
that is three reads a frame. With a least size, the read of one frame's payload can also take the next head, so a stream of
blocks costs one call each. Padding an Ack to 128 bytes costs nothing next to its packet.

## The list of checksums is one more block
It is stored after the object, and announced, granted, budgeted and checked like any block. The alternative was a message
of up to 480 KiB outside the budget.

## The holder introduces, not the owner
The plan was for the owner to introduce a newcomer to a swarm. But every reader goes to the ref's home first, so the home
knows them all already. Letting it answer saves a trip into a worker's process, and the owner need never hear of partial
copies. If the home dies, neighbours carry on and any of them can introduce.

## The owner records the home before the object gets there
Then no copy of a scatter is ever unknown to its owner, and the destination owes no report. The first version forgot the
other side of this: the *staged* copy is never recorded, so a destination that lost touch with the pusher could not find
it again ([bugs](bugs-found.md)).

## Workers write with `pwritev`, not through a mapping
A writable mapping of the store would put every sealed object within reach of a stray pointer, and each first touch is a
page fault. Neighbouring objects share one call. Only `create` maps, and only its own pages. A put of a few bytes still
costs two round trips to the node; removing those needs leased space, and may reopen this.

## Silence is counted in ticks
A node that was frozen for a minute would otherwise wake to find every peer overdue. Leases are the exception: they must
run out while a node is frozen, so they use the clock.

## One exchange for reports, frees and leases
A lease renewal is only safe if every free before it has been applied. With separate messages a reset can deliver the
renewal and lose the free. So the Confirm that renews also carries the frees that are not acknowledged.

## One connection for a pair of nodes
With one for each direction there is no race to settle, but `crumbs` would open 358,000 connections instead of 180,000, and
a connection costs more CPU time than the objects that cross it.

## Dead nodes' pages are freed by locks
A worker that outlives its node would keep the whole store alive through its mapping. Copying its live views to private
memory is simple, but costs 3 GB for each worker that holds the index. Locks on the file let workers agree, without
talking, on which pages anyone still reads.
