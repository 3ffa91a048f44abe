# A slowly read stream raises an error only after the views that it already has

Status: open.

**How it showed.** An independent review streamed 500 small objects and three of a killed owner, and spent 20 ms on each. `OwnerDied` came last, after 5 timeouts. Promise 3a allows one. No step of the stream waited meanwhile.

**Cause.** The node hands over all that has arrived, up to 8,192 objects, and the client asks for more only when the caller has taken them all. That bounds what the stream pins. But the node can [report a failure](transfer-stream-heard-late.md) only in answer to that question, and the client then yields it in its turn.

**Fix.** None yet, and none was tried. To ask early would pin a further batch each time. The next thing to try is a second kind of `Next` that asks for failures only, stays open while the caller works, and whose answers go to the front.

**Test.** `test_a_slowly_read_stream_raises_in_time_though_it_has_views_at_hand`, which is expected to fail.

**Cost.** None.
