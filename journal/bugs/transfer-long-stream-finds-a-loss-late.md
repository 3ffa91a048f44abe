# A long stream found out late that an object far down its list was lost

Status: fixed.

**How it showed.** A slowly read stream of 60,000 objects, the last of which was on a node that had restarted, raised `ObjectLost` after several timeouts. Promise 3a allows one.

**Cause.** Only a question about that very object shows that a home which answers has lost it. A stream had a fetch ask that question, for 4,096 objects at a time and 5 ticks each, which is about 16,000 objects in a timeout.

**Fix.** A stream with over 4,096 objects still to begin at a tick has a `HomeSweep` ask each home about all of them, in bulk and with no fetch. It asks a home again whenever their link has broken, as it does at a restart. A denial fails nothing: it only puts that object first among those that the stream monitors, so the verdict is still a search's.

**Test.** `LateErrors.AStreamHearsInTimeThatAHomeFarDownItsListHasNothing`, `LateErrors.AStreamAsksAHomeAgainAfterItsLinkHasBroken` and `test_a_long_stream_hears_in_time_that_a_home_which_answers_has_lost_an_object`.

**Cost.** A long stream sends 16 bytes more for each object, and its home looks each up once more. A node has about 4,096 such questions open at a time.

**Wrong guesses.** [An earlier change](transfer-stream-heard-late.md) raised the reach from 256 objects, but more fetches would take a kilobyte of heap each. Sweeping without end would catch every kind of loss, but hundreds of streams of one list would swamp its home. What that leaves is [still open](transfer-long-stream-behind-many-searches.md).

**Review.** An independent review saw both unit tests fail without the fix. By reading, a denial in a sweep cannot fail an object.
