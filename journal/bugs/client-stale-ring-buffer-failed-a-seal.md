# A buffer that had been unmapped, but not unregistered, cost a later draft its seal

Status: fixed.

**How it showed.** A process registered a buffer with io_uring and unmapped it. A later draft, which no device ever held, got the same addresses. In a full store its seal gave up its room to a waiting put, and raised `StoreFull` after `--full-timeout`. The draft was lost.

**Cause.** A ring lists addresses, not pages. [The seal](client-sealed-draft-under-a-device.md) took any listed address of the draft as proof that its pages were held.

**Fix.** `create` notes whether a ring already lists the new draft's addresses. If so, the list is only a suspicion: the seal copies the draft if there is room at once, and never waits or fails for it.

**Test.** `test_a_buffer_that_was_registered_at_a_drafts_addresses_before_fails_no_seal`.

**Cost.** Speed: `create` looks at the process's descriptors, as the seal does. If such a draft is then registered too, a full store seals it in place, as it does any draft whose pages are not listed.
