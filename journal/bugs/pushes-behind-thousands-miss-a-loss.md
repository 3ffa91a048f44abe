# A push behind thousands of others that wait does not notice that its object is lost

Status: open.

**How it showed.** By reading, as the limit of [the fix for pushes far down a queue](pushes-far-down-a-queue-miss-a-loss.md). With over 8,192 separate calls of `push` waiting at one sender or for one destination, the later ones hear of a loss only when enough of the earlier have ended. A sender's destinations share that number equally. The same holds while the destination is short of heap.

**Cause.** To monitor an object takes up to 1.7 KB at the destination, and nothing else bounds the calls that 600 senders may have queued.

**What was tried.** Only that fix was built. Calls could take turns at being monitored, but a verdict is due within two ticks of a party's failure, so the error would still be late.

**Test.** `test_a_push_behind_thousands_of_others_hears_of_a_loss`, expected to fail.

**Cost.** None.
