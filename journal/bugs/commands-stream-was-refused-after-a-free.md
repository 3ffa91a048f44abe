# `plasmid put -` raised `StoreFull` just after a large dataset had been freed

Status: fixed.

**How it showed.** An independent tester of operations found it. In `plasmid free OLD && producer | plasmid put -`, the put failed at once in a store with nothing saved, and the stream was lost.

**Cause.** It judged by one sample of the node's figures, in which memory that was on its way back, or was briefly pinned, counted as taken.

**Fix.** It fails at once only if primaries leave too little room. Otherwise it stops reading, and waits for room as any call does, by making a draft of that size and discarding it.

**Test.** `test_a_put_of_a_stream_waits_for_room_that_is_about_to_come_back`.

**Cost.** A stream that pinned memory keeps out fails after `--full-timeout`.
