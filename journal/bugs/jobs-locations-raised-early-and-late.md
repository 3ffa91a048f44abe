# `locations` raised for a brief cut, and `locations_many` waited anew for each window

Status: fixed.

**Who found it.** The promise check found the first, with seed 881207. An independent tester (a model) found the second.

**How it showed.** `locations` of a job's object raised `NodeUnreachable` under `T/2` after a cut had begun, and said that the object "could not be sent". After a crash, `locations_many` of 150,000 refs took `4.3 T`.

**Cause.** Each batch waited `T/5` for any member that [may hold more](../lists-by-audits.md). That is too short for one that is only suspect, and is needless for one that is down once an earlier batch has waited.

**Fix.** A batch waits for a suspect until it is down, as a list does. The later batches of a call that has a gap do not wait for those that are down. If the steward itself is silent for a whole batch, the refs that have not been asked about get the error.

**Test.** `FailsNoListOfHoldersForAMemberThatIsOnlySuspect` and `test_locations_of_many_objects_waits_only_once`.

**Cost.** Just after a crash, the error comes after up to `0.8 T`.
