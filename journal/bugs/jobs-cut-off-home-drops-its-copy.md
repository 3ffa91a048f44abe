# A home that is cut off during a job's scatter drops its copy

Status: fixed.

**How it showed.** In the promise check's profile `jobs`, with seed 5508 at b893280c. Two scatters with several copies returned while their home was cut off, and a get on that home then raised `ObjectLost`, against promise 6a.

**Cause.** The directory replaces a silent home, and the commit of [rule P1](../jobs.md#rules) waited only for the holders that then counted. So the put returned, and the home dropped a copy that was never committed.

**Fix.** The commit waits for the home too. The put raises `NodeUnreachable` if the home is down, or if it has lost its copy in a put that has lasted `T/2`. No shorter put can have seen a drop for silence.

**Test.** The simulator's case `home_is_cut_off_during_a_scatter`. Without the fix 16 of 3,000 seeds of `job-cases` failed, and with it none of 4,000. `test_a_scatters_ref_names_no_home_that_was_cut_off_before_it_had_the_object` runs two of them.
The simulator no longer excuses a home that drops a provisional copy, unless it has drained, as promise 2a allows. Seed 17000002599 has such a home. Other holders may still be passed over.
Such a holder drops its uncommitted copy when the founder dies, since it cannot know whether the put returned. The simulator excuses that only for a copy that no worker has read.
We guessed that a local read did not commit a copy, and 7c802b82 added a guard for that. With the guard taken out no seed failed, since every read does commit, so it was removed.

**Cost.** Eight bytes for each object while its put is open. The time was not measured.
