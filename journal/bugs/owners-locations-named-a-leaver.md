# `locations` went on naming a node that had left

Status: fixed.

**Who found it.** An independent tester (a model), in about one run of three. A founder was restarted, and a holder got SIGTERM within 0.1 s.

**How it showed.** For at least `8 T`, `locations` named the node that had left, beside the true holder. Gets, lists and counts were right.

**Cause.** When a node is no longer a member, a directory probes it only if it relies on a primary there. A holder of mere cache stays in the records unless it has reported that its copies are gone. A unit test shows that with one cached copy. In the tester's runs the new steward had probably counted copies that the leaver was handing over.

**Fix.** The caller's node leaves out a holder that its view has as gone, if the object has another. An only holder stays, since the view may be behind a restart, and an empty list would claim a loss.

**Rejected.** To have every directory probe each holder that leaves. Each failed probe makes it sweep all its records, and that would come in the middle of a wave of drains.

**Test.** `Leavers.AreNotNamedForWhatTheyHadCached`.

**Cost.** One look at the view for each holder that is named.
