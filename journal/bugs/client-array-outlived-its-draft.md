# An array that outlived its draft wrote into the next object

Status: fixed.
Reproducer: `client_array_over_a_sealed_draft_hits_the_next_object`

**How it showed.** After the seal, any use of `np.ndarray(shape, dtype, buffer=draft.buffer)` was a segfault. If another draft was open by then, it had the same addresses, and the array's writes were sealed into it with a valid checksum.

**Cause.** The draft counted exports, and unmapped its memory when none was left. `np.ndarray` gives its export back at once, and keeps only the address and the exporter.

**Fix.** Nothing counts exports. `Draft.buffer` has an exporter of its own, and the memory is mapped for as long as any exporter lives. A `Draft` is itself no buffer any more, since it lets go of the memory at its end.

**Test.** `test_an_array_that_keeps_no_export_outlives_its_draft_and_reaches_no_object`, `test_a_draft_gives_its_memory_only_through_its_buffer`.

**Cost.** None. A draft that is kept only for its ref still takes no mapping.

**Review.** An independent review tried arrays over drafts that were abandoned, collected, asynchronous or of a closed store, and through `ctypes`. It found nothing.
