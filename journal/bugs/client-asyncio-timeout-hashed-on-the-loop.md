# An asyncio stream whose timeout passed hashed the rest of an object on the event loop

Status: fixed.

**How it showed.** An independent tester found it in [the fix for short waits](client-asyncio-polling-missed-a-silent-node.md). With no fault, a stream of one object of 2 GiB with `timeout=0.01` held up every other task for 0.7 s, against 0.02 s before that fix.

**Cause.** A wait that had timed out ended with one blocking attempt, and the timeout of a blocking call does not end its hashing.

**Fix.** That attempt sets `Wait::timeout_ends_verifying`, so it hashes one step like the others.

**Test.** `test_an_asyncio_stream_that_times_out_does_not_hash_the_rest_on_the_loop`.

**Cost.** One more field in `Wait`.

**Wrong guesses.** Neither was built. An attempt with `Wait::ready` would have the session's thread count the silence, and leave its verdict for a wait after the thaw. To skip the attempt while hashing is under way would miss an object that arrives just before it.
