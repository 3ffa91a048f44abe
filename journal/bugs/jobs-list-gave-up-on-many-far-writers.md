# A list always raised once its writers' round trips added up to the timeout

Status: fixed.

**Who found it.** An independent tester (a model), with no fault.

**How it showed.** On a node 100 ms from a job's 100 writers, every `refs` raised `NodeUnreachable` after 9 s, and blamed healthy nodes. Saves and `datasets.ls` use the same call.

**Cause.** A list asks one share's steward after another. Only a further page of the same share renewed its patience, so going from share to share counted as silence.

**Fix.** Once the round trips have taken a fifth of `--timeout`, each further share gives back the time that it took, up to a tenth. Longer waits still add up, so several failed stewards cost one timeout. Giving that back from the first share on made an error late, in seed 17000000210.

**Test.** `FarLists.EndThoughTheRoundTripsToAllWritersExceedTheTimeout`.

**Cost.** None. Such a list is still slow, at one round trip for each writer.
