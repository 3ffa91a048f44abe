# `ObjectLost` for a job's object was late in the later slices of a gather

Status: fixed.

**How it showed.** At 9b71d82e, 8 of 3,000 simulator seeds of the kind `jobs` had a late get, by about `0.05 T`. Under overlapping faults the promise check saw up to `1.53 T`.

**Causes.** Before 98f2e1c2, an unlikely holder's first no restarted the wait. Two seeds were left, and we blamed a change of steward during the get. That guess was wrong.
Both were gathers of more objects than their node reads at a time, whose later searches began at `0.95 T`:
- In 17000001527 the steward was cut off. Members answer `Seek` only if they have a copy, so a new search gave them 7 ticks.
- In 17000001411 the reader's node was the heir, and each of its roll calls waited 4 ticks for the same silent member.

**Fix.** Once the steward has timed out, a search asks at once, and every member must answer. It ends when they have, so a later slice costs a round trip. A member that does not answer leaves it the old wait.
A roll call does not wait for a member that has let a whole call pass. The reader is given that member's name, as before.

**Test.** `test_a_get_of_a_jobs_lost_object_fails_in_time`. The simulator's check is also stricter: a fault of a node that holds no copy no longer restarts a get's time.

**Cost.** One more message from each member, for each round of a reader whose steward has timed out.
