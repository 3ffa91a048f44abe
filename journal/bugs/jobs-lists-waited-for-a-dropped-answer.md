# A list could raise for a cut of under half a timeout

Status: fixed.

**Who found it.** The simulator, with seed 17000001922 at 904c837b.

**How it showed.** A cut of `0.44 T` began just as `refs` had asked the members. The call raised `NodeUnreachable` for three of them, `0.47 T` after the heal.

**Cause.** Those members gave up their connections after `0.4 T`, with their answers unsent, and the cut swallowed the resets. The caller had nothing to send, so it did not notice, and would have asked again only after `T`.

**Fix.** A call about jobs repeats its question after `0.4 T`. `datasets.ls` does not, since a second answer could mix with its pages.

**Test.** `AMemberWhoseAnswerWasDroppedIsAskedAgainInTime`.

**Cost.** A member that takes over `0.4 T` to answer is asked twice.
