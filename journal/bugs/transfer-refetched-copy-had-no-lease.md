# A get hung for ever after a brief error of the spill disk

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** A disk failed to read for two seconds, soon after a put with two copies. Later gets on the node of the second copy never returned (2b, 3a, 9g).

**Cause.** A copy is hidden while it is fetched anew, and the unreadable one comes back if that fetch fails. The owner's answer to the copy's first report came meanwhile, and marked only visible copies as recorded. No lease then ever covered the copy.

**Fix.** Leases treat a copy that is fetched anew as published. The list for an owner that has forgotten its frees left such copies out too, so a freed object could have come back.

**Test.** `Lease.ACopyThatIsFetchedAnewInVainWhileItsReportIsAnsweredIsCovered` and `Lease.AnOwnerThatHasForgottenItsDropsIsToldOfACopyThatIsFetchedAnew`.

**Cost.** None.
