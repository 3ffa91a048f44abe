# An object that was scattered twice was unknown to its owner, and never freed

Status: fixed.

**How it showed.** In the simulator, a cut lost the answer to a scatter's offer, and a bit flipped in the stored copy. After a free, the destination still held the object.

**Cause.** When the offer was repeated, the destination found the damage and reported it, so the owner forgot that holder. The destination then fetched a sound copy, and did not report that one, since an owner records a scattered object beforehand.

**Fix.** An offer says whether it is a repeat, and the copy that a repeat brings is reported like any other.

**Test.** `Offering.AnOfferSaysWhetherItIsARepeat`, `Offered.AScatteredObjectIsReportedOnlyIfItWasOfferedBefore`.

**Cost.** A field in `Offer`, and a report after a reset.

**Review.** An independent review disabled each half of the fix, and saw its test fail.
