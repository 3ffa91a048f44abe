# Datasets on a node that had been taken out of `--peers` gave `ObjectLost` until its drain

Status: fixed.

**How it showed.** An independent tester of operations found it. The documented way to remove a node was to take its line out, reload, drain it and stop it. After the reload, 40 of 40 opens of datasets whose only copy was there failed at once, and `plasmid ls` left them out.

**Cause.** A census, a listing and a free asked only the present members.

**Fix.** They also ask a former member, until it refuses a dial. One that leaves a question unanswered for `0.7 T` is left out until it is heard from again: an independent tester found that the first fix forgot it for good. It is given no new primaries. A node that has restarted knows no former members, so the documents now put the drain first.

**Test.** `DatasetMembers.OneThatWasRemovedIsAskedAgainAfterAPause`, `DatasetMembers.OneThatWasRemovedServesItsCopiesUntilItIsDrained`, `DatasetMembers.OneThatWasRemovedHearsOfAFree`, `DatasetMembers.OneThatWasRemovedAndStaysSilentIsNotWaitedForAgain`.

**Cost.** A node that is removed because it has gone silent is waited for during the first `0.7 T` of questions, as it was before the reload.

**Review.** An independent tester paused the removed node, as above. The fix also made a test of the census wait for a former member, so that test's holder now forgets it first.
