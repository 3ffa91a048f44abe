# A listing left out a node that had paused for a moment

Status: fixed.

**How it showed.** An independent run of the promise check found it, on a starved machine. With a holder frozen for `T/4`, `ls` gave none of its datasets, and no error.

**Cause.** A listing gave a member only `T/5`, and at most 2 s, as steps do whose end destroys nothing.

**Fix.** It waits `0.7 T`, as an open does, but at most 10 s, so that `plasmid top` still shows something. A member that the last listing has just left out gets the short wait.

**Test.** `DatasetListing.WaitsOutAShortPause` and `WaitsOutAShortPauseOfAMemberThatWasLeftOutLongAgo`. The tester's case passes. `ComesInSmallPartsAndASilentMemberCostsOneWait` now allows for the longer wait.

**Cost.** With a silent node, `ls` takes 7 s instead of 2 s at the default timeout, and so does the first refresh of `top`. With a `T` of over 20 s, a pause of between 10 s and `T/2` still leaves a node out.

**Review.** The first fix measured "just" in beats, which stop while a node is idle. An independent tester of the core found that a member which had been left out long ago still got the short wait. The clock now measures it.
