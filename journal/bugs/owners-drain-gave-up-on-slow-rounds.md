# A drain gave up although everything had moved and was confirmed

Status: fixed.

**How it showed.** An independent review drained 20,000 objects over links that delayed each small message by 150 ms. All had moved, and the drain raised `Timeout`.

**Cause.** The last round must be fresh, and the limit for that doubles with each miss. Those rounds found nothing missing, so none counted as progress, and together they outlasted `--patience`.

**Fix.** A round that finds nothing missing and is only too slow counts as progress. One round, which takes a few round trips for each batch of one owner's objects, must still fit in `--patience`.

**Test.** `Handover.ARoundThatWasOnlyTooSlowIsProgress`.

**Cost.** None.
