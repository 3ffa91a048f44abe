# A moment of refused dials made `locations` leave out a holder

Status: fixed.

**How it showed.** An independent check of the promises found it. A holder's connection broke, and a firewall refused dials for a tenth of `--timeout`. `locations` then named one holder of an object that had just been given two copies. Nothing was lost.

**Cause.** An owner takes a refusal for a death, so that repairs begin at once. `locations` left out all whom it took for dead.

**Fix.** A primary whose node has only refused is still named, until the object has its copies elsewhere or the node has had 12 to 16 ticks to come back. Puts already wait that long.

**Test.** `Refusals.APrimaryWhoseNodeRefusesDialsIsNamedForAsLongAsAFirewallMayBeTheCause`.

**Cost.** A killed holder that cannot be replaced is named for up to 0.8 of a timeout, as a frozen one is.
