# A long stream finds out late that an object far down its list is lost

Status: open.

**How it showed.** A slowly read stream of 60,000 objects, the last of which was on a node that had restarted, raises `ObjectLost` after several timeouts. Promise 3a allows one.

**Cause.** Only a question about that very object shows that a home which answers has lost it. A stream has a fetch ask that question, for 4,096 objects at a time and 5 ticks each, which is about 16,000 objects in a timeout. Objects with a silent home come first, but beyond 8,192 of them those with a second holder hold up those with none.

**Fix.** None yet. [An earlier change](transfer-stream-heard-late.md) raised the reach from 256 objects. More fetches would take a kilobyte of heap for each object. The next thing to try is a sweep that asks each home about its objects in bulk, with no fetch for each.

**Test.** `test_a_long_stream_hears_in_time_that_a_home_which_answers_has_lost_an_object`, which is expected to fail.

**Cost.** None.
