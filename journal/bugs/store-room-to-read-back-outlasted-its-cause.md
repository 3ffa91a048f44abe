# The room for reading back was kept for freed objects, and for a disk that had recovered

Status: fixed.

**How it showed.** It was found by reading the code, and then shown on a real node with 8 MiB. Near the spill limit, a put that fitted raised `StoreFull`, because 1.75 MiB was kept for a spilled object that had been freed.
And after one failed write, an empty store refused every put of 6 MiB while a 3 MiB object was on disk, long after the disk had recovered.

**Cause.** The size of the largest spilled object was forgotten only when the file was empty. A failure was forgotten only at the next spill, and there was nothing to spill.

**Fix.** The node counts the spilled objects of each length. If a request lacks only [the room that is kept for a failed disk](store-full-disk-left-no-room-to-read-back.md), the node writes as many zeros as that disk would later have to take, and erases them.
The disk counts as sound again only if it takes them all.

**Test.** `test_no_room_is_kept_for_a_spilled_object_that_has_been_freed` and `test_a_large_put_succeeds_once_a_failed_disk_has_recovered`.

**Cost.** Memory: 48 bytes for each distinct length in the file. Speed: that put waits for the trial write, which is repeated a second after each failure and counts in `spilled_bytes` while it lasts.
If the trial outlasts `--full-timeout`, that put still fails, and the next one succeeds.

**Wrong guesses.** That a failure could simply expire, or that a small write would do. With a filesystem that is nearly full, the put would then take the room that a saved object needs to be read.

**Review.** An independent tester ran with 25 failed writes, and nothing was lost.
