# An open hung while another command used a damaged copy

Status: fixed.
Reproducer: `datasets_open_hangs_while_a_damaged_copy_is_in_use`

**How it showed.** The open neither succeeded nor failed until the other command ended.

**Cause.** The damaged image kept its source's id in the store, and a second fetch of that id waited for it with no deadline.

**Fix.** A damaged image gives up its ids at once, and keeps only its files. Any other wait for an earlier fetch's leftovers ends after `0.7 T`, with a new room or another source.

**Test.** `DatasetWaits.ADamagedCopyThatIsInUseHoldsUpNoOpen`.

**Cost.** None.

**Review.** An independent review damaged copies that were in use, in `DatasetTurmoil`. No open hung.
