# A second free took the share of a node that was never admitted for another cluster's

Status: fixed.

**Who found it.** The simulator, in 3 of 3,000 seeds of `jobs` (17002001159 at 773a9b69).

**How it showed.** `free` raised `InvalidArgument`, "no member that this cluster remembers has made it".

**Cause.** A node that has lost power waits a timeout for its name, and may put meanwhile. If it ended before it was admitted, the catalog had no life whose counter [explained that share](jobs-free-of-another-clusters-ref.md), once the share was wholly freed and forgotten.

**Fix.** Such a founder is remembered among the makers of jobs, which had the same need.

**Test.** `CatalogShares.AShareOfANodeThatWasNeverAdmittedIsNotForeignOnceItIsForgotten`.

**Cost.** One row for each such life, among at most 4,096.
