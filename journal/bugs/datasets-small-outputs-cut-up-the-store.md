# Small outputs cut a store into pieces, so that a large input got `StoreFull` for good

Status: fixed.

**How it showed.** An independent tester of the commands found it. Forty jobs ran one after another under `plasmid run`, each with an input of 10 MiB and an output of 100 bytes, in a store of 256 MiB.
Afterwards an input or an object of 30 MiB got `StoreFull`, with 480 KiB in use, against promise 9c.

**Cause.** Each output's primary landed just behind its job's input, and a dataset never moved. Evicting the inputs left holes of one input each.

**Fix.** When the compactor can join no hole for a request, and no cached dataset is left to evict, the node moves primaries that nobody has open: the lowest first, each to the highest hole that takes it, until the request fits.
A move copies the image to a new room, makes its files there and hashes it. The old image stays the primary until the new one has the same checksum, so a move that fails loses nothing, and damaged bytes get no new checksum.

**Test.** `test_the_small_outputs_of_many_jobs_leave_room_for_a_large_one`, and the unit tests `Moves.*`. The datasets fuzzer reaches moves.
Two older tests split a store with a closed primary, and now keep that primary open.

**Cost.** A moved dataset is copied and hashed once, and has a new path at its next open. An open on that node waits for the move. A peer that is fetching the dataset just then starts again.
A request that can never fit may have all primaries moved before it fails. [A primary that fits no hole above it](datasets-large-primary-cannot-move.md) still stays where it is.

**Wrong guesses.** *Placing outputs at the end of the store* was weighed first. A store that is full of cache has no hole there, and frees would scatter the primaries again.
