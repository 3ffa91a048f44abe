# A connection whose open streams named over 3.7 million objects got StoreFull for the next stream

Status: fixed.

**How it showed.** Of 21 streams of 200,000 refs each, opened at once on one connection, the last raised `StoreFull` at their first step.

**Cause.** The node keeps each open stream's refs, and rejects a stream once one worker's hold 256 MiB.

**Fix.** The client sends a stream that was rejected again, in parts of 1,024 refs, one after another. Parts have an allowance of their own at the node, which is enough for 3,500 such streams. They name one `Verify`, so the silence of a home or owner costs them one timeout together.

**Test.** `test_streams_beyond_the_nodes_allowance_go_on`, `test_a_stream_in_parts_yields_each_object_and_has_one_timeout`.

**Cost.** Protocol: `Stream` has 8 more bytes. A stream in parts reads ahead, and reports failures, only within its current part.

**Wrong guesses.** Holding the stream back, as [gets and scatters are](client-too-many-requests.md). A stream ends only when its program reads it, so one that waited for others could wait for ever.

**Review.** An independent review ran streams in parts with lengths around a part's, with a reader slower than the timeout, a killed home, a paused owner, freed objects, and through asyncio. It found nothing.
