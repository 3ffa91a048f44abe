# A stream heard of a failure only when that object's turn came

Status: fixed.
Reproducer: `known_stream_hears_late_of_a_loss`, `history_stream_holds_back_a_dead_owners_error`, `transfer_stream_waits_a_timeout_for_each_window`

**How it showed.** An object at the end of a long stream failed after several timeouts. A failure that was already known waited behind an earlier object. With two silent holders, each window of a stream waited a new timeout.

**Cause.** A stream watched only its next 256 objects, and handed over failures only from the front. A second holder was watched only by searches, so its silence was forgotten whenever the caller was busy.

**Fix.** From its first tick a stream monitors up to 8,192 objects beyond its window, in turn, and first those whose home or owner does not answer. Any failure is handed over at once. A stream, and a gather that is read in slices, go on watching every node that was suspect while they ran.

**Test.** `LateErrors.AStreamHearsInTimeOfASilentHomeFarDownItsList`, `LateErrors.AStreamHearsInTimeOfAHomeThatAnswersButHasLostTheObject`, `LateErrors.AStreamHandsOverAFailureThoughEarlierObjectsCannotBegin`, `LateErrors.AStreamRemembersThatASecondHolderIsSilentWhileItsCallerIsBusy`.

**Cost.** A slow stream takes up to about 12 MB more heap, and polls the holders of some thousands of objects. A home that answers but has lost an object is found out at about 16,000 objects in each timeout.

**Review.** An independent review streamed 90,000 objects of killed homes and owners, and had all the errors after 1.17 timeouts. The limit on finding a loss at a home that answers has [an entry of its own](transfer-long-stream-finds-a-loss-late.md).
