# A free could pass over a copy whose reports never reached the steward

Status: fixed.

**How it showed.** It was found by reading, in search of the `gone_after_free` of [the promise check](../runs/promise-check-2.0.md) with seeds 5704 and 5802. Those records are lost, and one more run of `choked` with 5704 did not repeat it.
So their cause is not known. [A `Drop` that a reset took](datasets-freed-stays-listed-after-a-cut.md) would explain them as well.

**Cause.** A steward whose connections keep breaking can answer pings and a small `Free`, though no report gets through. It then says that it has told all holders. A holder asked the recorders about its unreported copies only once, and only if the steward was suspect.

**Fix.** It also asks once a report has had to be repeated, and again every `T/2`. A report that is merely slow is no reason to ask, since that would add four messages for each share to an overload.

**Test.** `Heirs.AHolderWhoseReportsAreAllLostKeepsAskingTheRecorders`.
