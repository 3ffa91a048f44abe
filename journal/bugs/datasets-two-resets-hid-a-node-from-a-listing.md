# Two quick resets of a connection made a listing leave out a healthy node

Status: fixed.

**How it showed.** An independent tester's check of recorded calls found listings that lacked sound nodes, with no error, after one reset of all connections or a change of the secret.
A proxy that reset one connection twice within a beat repeated that in 5 of 6 tries. A dataset's free then took `0.5 T` instead of 1 ms.

**Cause.** After a reset, a node sends again what the connection may have lost, but only once in a beat for each peer, since a dial can fail at once. It ignored a second reset in that beat.
Opens and keepers repeat their messages anyway. Nothing repeated a listing's question, so the member seemed silent. Two nodes that dial each other at once after a reset can make the second one themselves.

**Fix.** A further reset is put off to the next beat, in which frees and listings ask that peer again.

**Test.** `DatasetListing.AsksAgainAfterTwoResetsInOneBeat`.

**Cost.** While a member's dials fail at once without being refused, each free and listing that waits for it asks up to twice in a beat.
