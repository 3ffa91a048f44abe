# A buffer that had been unmapped, but not unregistered, cost a later draft its seal

Status: fixed.

**How it showed.** A process registered a buffer with io_uring and unmapped it. A later draft, which no device ever held, got the same addresses. In a full store its seal gave up its room to a waiting put, and raised `StoreFull` after `--full-timeout`. The draft was lost.

**Cause.** A ring lists addresses, not pages. [The seal](client-sealed-draft-under-a-device.md) took any listed address of the draft as proof that its pages were held.

**Fix.** `create` maps the draft at addresses that no ring lists, so a buffer that is listed there at the seal is the draft's. If the process is too short of addresses for that, the draft keeps the listed ones and is treated as registered, which is the safe side.

**Test.** `test_a_buffer_that_was_registered_at_a_drafts_addresses_before_fails_no_seal` and `test_a_registered_draft_is_sound_although_earlier_buffers_are_still_listed`.

**Cost.** Speed: `create` looks at the process's descriptors, as the seal does, and again for each place that it rejects. On a busy machine that was about 2 µs for each descriptor: a `create` took 0.1 ms with a few, and 42 ms with 19,000.

**Wrong guesses.** The first fix only noted that the addresses were already listed, and then took the list as a mere suspicion.

**Review.** An independent review registered such a draft too. A full store sealed it in place, and a held view then turned to zeros. The present fix replaced that one.
