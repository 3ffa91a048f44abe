# A get raised ObjectLost although a live node had a pushed copy that its owner had declined

Status: fixed.

**How it showed.** An independent tester of earlier fixes found it. An object's two recorded holders froze. Gets failed for about `2 T`, where `T` is `--timeout`, while a third node had the object.

**Cause.** A lookup named only recorded holders, and the owner recorded the third only once it had taken both others for dead, one after the other.

**Fix.** A `Report` says whether it has pushed copies. The owner remembers the nodes whose pushed copies it has declined, and names them in every lookup, after the recorded holders.

**Test.** `Declined.ASearchIsToldOfANodeThatKeepsPushedCopies`. The tester's script now gets every object at the first try.

**Cost.** Protocol: a flag in `Report`. Searches ask those nodes about all of that owner's objects, until it has none left.
