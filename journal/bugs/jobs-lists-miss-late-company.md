# Lists leave out what members make together after they were cut off in turn

Status: open.

**Who found it.** The design of [whole lists](../whole-lists.md), and then a test.

**How it shows.** A member falls silent, and its copies are made again. Later a second does. If the two can reach each other, they can make a job or save objects with two copies, and the others list without those until the heal.
By reading, so can one such member with a node that joins it, a node that has heard of no member, a node whose finished drain is cancelled beyond the cut, and a single node to which firewalls refuse every dial.

**Cause.** To the others this looks exactly like two crashes, one after the other, after which lists must work.

**What was tried.** No listing can tell the two cases apart. The far side could be kept from saving only by a quorum, which a cluster of spot machines may never have. To take refusals for a cut would stop the last node of a crashed cluster from making a job.

**Test.** `test_a_job_is_listed_that_two_members_made_after_they_were_cut_off_in_turn`, expected to fail.
