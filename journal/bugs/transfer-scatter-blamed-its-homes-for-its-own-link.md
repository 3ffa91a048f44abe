# A scatter blamed its homes for its own link

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** After an outage of 1.5 s on its own link, a scatter of 240 MB passed over all eight homes, and put everything on its own node or raised `StoreFull`.
On a link that kept stalling, a scatter sent its bytes several times over, and neither ended nor raised.

**Cause.** A peer was silent after 0.4 to 0.8 s, even if all peers fell silent together. A home was never taken back. Second copies were hedged without limit once their partners counted as slow.

**Fix.** Passing over and hedging need evidence that [the node's own link works](../own-link.md). A verdict that comes during a stall fails the call. A worker tries a home once more if 0.5 s have passed.

**Test.** `simulate --experiment stalled-link`, and `Homes.OneThatHasHadTimeToRecoverIsTakenBackOnce`.

**Cost.** A long scatter stages one more batch for each dead home.
