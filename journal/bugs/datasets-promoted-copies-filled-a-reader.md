# After a holder's crash, a reader's cached datasets filled its store for good

Status: fixed.

**How it showed.** An independent tester of the commands found it. A node had cached 56 MiB of another's datasets, in a store of 64 MiB. The other node was restarted, and all of them became primaries on the reader, beside three empty nodes.
Its opens of 12 MiB then raised `StoreFull`. In a variant it could no longer read its own spilled objects, against promise 2b.

**Cause.** A cached copy was promoted whatever its room if no primary was left, and nothing moves a primary on.

**Fix.** Since [a last copy is retained](datasets-last-copy-stayed-evictable.md), it needs no exception. Its node is chosen by its room like any other, and the copy becomes cache again once a primary has been made from it.

**Test.** `LastCachedCopies.LeaveTheirNodeAQuarterOfItsStoreWhileOthersHaveRoom`, and `test_a_last_copy_stays_whatever_room_it_takes_until_it_can_move`.
The second replaces a test that asked for the promotion itself. It asks that the copy cannot be evicted, and also that it moves on.

**Cost.** A last copy on a tight node is copied to a roomy one, where a promotion moved nothing. A reader with room may still be given primaries for up to three quarters of its store, as by any repair.

**Review.** A holder's long pause has that effect too. The repair makes primaries on the reader, and when the holder returns, the key's ranking decides which of the two stays.
A reader was left with 12 to 24 MiB of primaries in a store of 64 MiB. Opens of 30 MiB worked in 4 of 4 runs, and one of 44 MiB raised `StoreFull` in 3. That breaks no promise, so it was left.

**Wrong guesses.** That a last copy [had to be promoted](datasets-primaries-took-the-readers-room.md) to be safe.
