# After one object had found no room, a stream refused smaller ones without making room
Status: fixed.
Reproducer: `store_stream_refuses_objects_that_fit`

**How it showed.** Each small object raised `StoreFull` at once, although a get of it then succeeded.

**Cause.** To spare each later object its own timeout, the stream bypassed `Admission`, so nothing was spilled or compacted for them.

**Fix.** An object fails at once only if it is as large as the one that was refused, or larger than eviction and spilling could provide.

**Test.** `test_a_stream_makes_room_for_small_objects_after_one_that_found_none`.

**Cost.** If pins fragment the store, each smaller size can wait for its own `--full-timeout`.

**Review.** An independent review read the stream's rule for hopeless objects and reran the reproducer. It found nothing.
