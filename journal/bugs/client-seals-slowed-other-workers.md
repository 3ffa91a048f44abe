# Workers that sealed large drafts slowed their node's other workers tenfold

Status: fixed.

**How it showed.** An independent tester of the fixes had three workers seal drafts of 64 MiB in a loop. A fourth then made 1,000 to 2,000 small puts a second, against 14,000 to 28,000 beside the same bytes by `put`. [Replacing the pages at every seal](client-sealed-draft-under-a-device.md) had brought it.

**Cause.** The node replaces 8 MiB of pages on its event loop, and with several seals did so in nearly every round.

**Fix.** After a round's slices the node replaces none for as long as they took, up to 20 ms. The fourth worker then made 12,700 to 16,500 puts a second, on the same busy machine.

**Test.** None, since it is a matter of speed.

**Cost.** Seals that overlap share half of the loop's time. A call can still wait for one slice, which is several milliseconds.

**What was left alone.** A thread could replace the pages, but a seal that is cancelled would then have to keep its room until that thread had finished.

**Review.** Another tester found the same for drafts that are dropped: beside two workers that dropped 128 MiB in a loop, each small get took 6 ms. Their slices are now followed by such a rest too, so their room comes back half as fast.
