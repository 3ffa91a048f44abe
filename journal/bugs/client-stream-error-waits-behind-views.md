# A slowly read stream raised an error only after the views that it already had

Status: fixed.

**How it showed.** An independent review streamed 500 small objects and three of a killed owner, and spent 20 ms on each. `OwnerDied` came last, after 5 timeouts. Promise 3a allows one. No step of the stream waited meanwhile.

**Cause.** The node hands over all that has arrived, up to 8,192 objects, and the client asks for more only when the caller has taken them all. That bounds what the stream pins. But the node could [report a failure](transfer-stream-heard-late.md) only in answer to that question, and the client then yielded it in its turn.

**Fix.** While it has views at hand, the client keeps a `NextFailures` open, which the node answers with failures only. Failures are yielded before views. When the views run out, `Widen` turns the open question into an ordinary one. Each question still has exactly one answer, so a `Widen` that crosses its answer does nothing.

**Test.** `LateErrors.AStreamHandsOverFailuresAloneToAWorkerThatHasViewsAtHand` and `test_a_slowly_read_stream_raises_in_time_though_it_has_views_at_hand`.

**Cost.** Protocol: two new messages from a worker. Speed: one more message for each batch of a stream.

**Review.** An independent review ran twelve asyncio streams at once, with repeated refs, up to three tasks on each, cancelled steps, and objects being freed. Each ref came once for each time that it was named, and no pin was left.
