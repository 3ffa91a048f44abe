# A buffer that had been unmapped, but not unregistered, cost a later draft its seal

Status: fixed.

**How it showed.** A process registered a buffer with io_uring and unmapped it. A later draft, which no device ever held, got the same addresses. In a full store its seal gave up its room to a waiting put, and raised `StoreFull` after `--full-timeout`. The draft was lost.

**Cause.** A ring lists addresses, not pages. [The seal](client-sealed-draft-under-a-device.md) took any listed address of the draft as proof that its pages were held.

**Fix.** The seal no longer reads what rings list, and never gives up its room.

**Test.** `test_a_buffer_that_was_registered_at_a_drafts_addresses_before_fails_no_seal` and `test_a_registered_draft_is_sound_although_earlier_buffers_are_still_listed`.

**Cost.** None of its own.

**Wrong guesses.** The first fix only noted that the addresses were already listed, and then took the list as a mere suspicion.

**Review.** An independent review registered such a draft too. A full store sealed it in place, and a held view then turned to zeros. A second fix mapped each draft at addresses that no ring listed, until the seal came to treat all drafts alike.
