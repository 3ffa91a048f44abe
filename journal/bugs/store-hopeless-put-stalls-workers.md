# A put that can never fit can stall workers that replace their objects

Status: open.

**How it showed.** An independent tester of [an earlier fix](store-large-put-starved-by-small-puts.md) found it. A store of 64 MiB had a lasting primary of 40 MiB, and a put or push of 30 MiB waited. After one read of the lasting object, workers that put a new object and then freed their old one waited ever longer, up to half of `--full-timeout`. No call failed.

**Cause.** The read makes the lasting object count as newer, so the put seems able to fit. A worker that waits at the gate frees its old object only after the gate has opened, and each such free doubles the gate's patience. Before that fix it took repeated reads.

**Fix.** None yet. Each copy would have to remember when it took its room, as for [the opposite case](store-large-put-starved-by-objects-that-are-read.md). The earlier fix stays, since without it a put that fits raises `StoreFull`.

**Test.** `test_a_hopeless_put_holds_up_no_workers_that_replace_their_objects` is expected to fail.

**Cost.** None.
