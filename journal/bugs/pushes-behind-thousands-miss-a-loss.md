# A push behind thousands of others that wait does not notice that its object is lost

Status: open.

**How it showed.** By reading, as the limit of [the fix for pushes far down a queue](pushes-far-down-a-queue-miss-a-loss.md). With over 8,192 separate calls of `push` waiting at one sender or for one destination, the later ones hear of a loss only when enough of the earlier have ended. A sender's destinations share that number equally. The same holds while the destination is short of heap.

**Cause.** To monitor an object takes up to 1.7 KB at the destination, and nothing else bounds the calls that 600 senders may have queued.

**What was tried.** Turns at being monitored were built, and not kept. The oldest calls kept half of the places, and the rest took turns of `T` at the other half. On two real nodes, with a full destination, one call's owner was closed:

| Calls waiting | The call that fails | Error, as it is | With turns |
|---|---|---|---|
| 7,000 | The 6,001st | `0.09 T` | `0.09 T` |
| 10,000 | The 6,001st | `0.09 T` | `0.94 T` |
| 10,000 | The last | None in `10 T` | `0.08 T` |
| 30,000 | The last | None in `10 T` | `5.05 T` |

So turns bound the delay, but the error is still late, and a call that now hears at once can wait a whole turn before its monitoring even begins. Shorter turns would end before a silent party can be judged.

**Test.** `test_a_push_behind_thousands_of_others_hears_of_a_loss`, expected to fail.

**Cost.** None.
