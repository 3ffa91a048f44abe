# A gather can raise `StoreFull` for an object whose first read from disk failed

Status: open.

**How it showed.** At seed 295719 of a million, reads of a spill file failed for a while. A gather that fitted gave `StoreFull` for a spilled object after `--full-timeout`. It named that object twice, and the other entry got the bytes. Nothing is lost.

**Cause.** By reading the trace and `Read::begin_again`: a read whose disk fails gives up its room, and asks again at the end of the line. Two puts were ahead of it, which could not fit beside the gather's other objects. Its wait ran out together with theirs.

**Why it is open.** No fix was built. The read could keep its gather's place in the line, but each change to that order has so far caused other false errors, and this takes a failing disk in a full store.

**Test.** `test_a_gather_that_fits_outlasts_an_error_of_the_disk`, expected to fail.

**Cost.** None.
