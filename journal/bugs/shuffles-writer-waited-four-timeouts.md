# A shuffle's writer waited four times for its own node

Status: fixed.

**Who found it.** An independent tester (a model), with the promise check.

**How it showed.** `write_shuffle` raised `NodeUnreachable` up to `3.2 T` after the caller's own node had frozen.

**Cause.** The writer took any such error for the fault of a pack's home, and placed the pack again, four times in all. An absent catalog would have done the same.

**Fix.** It places again only after an error that came within `T/2`. The scatter passes over silent homes by itself.

**Test.** `test_a_writer_waits_one_timeout_for_its_own_node`.
