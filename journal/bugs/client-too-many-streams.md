# A connection whose open streams name over 3.7 million objects gets StoreFull for the next stream

Status: open.

**How it showed.** Of 21 streams of 200,000 refs each, opened at once on one connection, the last raise `StoreFull` at their first step. Nothing is lost, and they succeed once earlier streams have ended.

**Cause.** The node keeps each open stream's refs, and rejects a stream once one worker's hold 256 MiB.

**Fix.** None yet. [Gets and scatters wait in the client](client-too-many-requests.md) instead, because earlier ones end by themselves. A stream ends only when its program reads it, so a stream that waited could wait for ever, and its errors would be late too.

**Test.** `test_streams_beyond_the_nodes_allowance_wait`, which is expected to fail.

**Cost.** None.
