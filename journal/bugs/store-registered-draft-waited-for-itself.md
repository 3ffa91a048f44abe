# The seal of a draft that is registered with io_uring could wait for its own room

Status: fixed.

**How it showed.** An independent tester of earlier fixes found it. A registered draft of 9 MiB in an empty store of 16 MiB, with huge pages, raised `StoreFull` at its seal after `--full-timeout`. One of 10 MiB was sealed.

**Cause.** With no room for a copy, [the seal](client-sealed-draft-under-a-device.md) gave up the draft's room and waited for it. The node first replaced the draft's pages. The kernel cannot split a huge page that the ring holds, so a draft that covered only a part of one kept its room until the ring let go.

**Fix.** The seal keeps the draft's room. A program is given no part of a huge page that its draft does not fill, so none has to be split.

**Test.** `test_a_registered_draft_that_ends_within_a_huge_page_can_be_sealed`, and `test_a_registered_draft_that_shares_a_huge_page_with_an_object_can_be_sealed`, which used to be expected to fail.

**Cost.** [That of every seal](client-sealed-draft-under-a-device.md).

**Wrong guesses.** The first fix had the node take the rest of the huge page too, which works only if no object lies there.
