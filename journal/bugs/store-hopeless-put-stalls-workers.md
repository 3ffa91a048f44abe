# A put that could never fit stalled workers that replace their objects

Status: fixed.

**How it showed.** An independent tester of [an earlier fix](store-large-put-starved-by-small-puts.md) found it. A store of 64 MiB had a lasting primary of 40 MiB, and a put or push of 30 MiB waited. After one read of the lasting object, workers that put a new object and then freed their old one waited ever longer, up to half of `--full-timeout`. No call failed.

**Cause.** The read made the lasting object count as newer, so the put seemed able to fit. A worker that waits at the gate frees its old object only after the gate has opened, and each such free doubled the gate's patience.

**Fix.** That of [the opposite case](store-large-put-starved-by-objects-that-are-read.md): a read no longer makes a primary newer for a call that waits for its free.

**Test.** `test_a_hopeless_put_holds_up_no_workers_that_replace_their_objects`.

**Cost.** None.
