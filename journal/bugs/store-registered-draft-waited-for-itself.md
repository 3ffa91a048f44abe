# The seal of a draft that is registered with io_uring can wait for its own room

Status: open.

**How it showed.** An independent tester of earlier fixes found it. A registered draft of 9 MiB in an empty store of 16 MiB, with huge pages, raised `StoreFull` at its seal after `--full-timeout`. One of 10 MiB was sealed.

**Cause.** With no room for a copy, [the seal](client-sealed-draft-under-a-device.md) gives up the draft's room and waits for it. The node first replaces the draft's pages. The kernel cannot split a huge page that the ring holds, so a draft that covered only a part of one kept its room until the ring let go.

**Fix.** If the rest of that huge page is free, the node takes it too, and replaces the whole page. If another object lies there, the seal still fails, and its error says to unregister the buffer first. That object would have to be moved, which a view of it forbids.

**Test.** `test_a_registered_draft_that_ends_within_a_huge_page_can_be_sealed`. `test_a_registered_draft_that_shares_a_huge_page_with_an_object_can_be_sealed` is expected to fail.

**Cost.** Up to 4 MiB of free room are held while those pages are replaced.

**Wrong guesses.** That it would do to release the pages that have been replaced. The held page would still leave no stretch of the draft's size.
