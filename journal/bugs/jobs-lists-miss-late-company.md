# Lists leave out what members make together after they were cut off in turn

Status: fixed by [the catalog's record of shares](../whole-lists.md). `test_a_job_is_listed_that_two_members_made_after_they_were_cut_off_in_turn` passes. The rest of this entry describes version 2.

**Who found it.** The design of [whole lists](../lists-by-audits.md), and then a test.

**How it shows.** A member falls silent, and its copies are made again. Later a second does. If the two can reach each other, they can make a job or save objects with two copies, and the others list without those until the heal.
By reading, so can one such member with a node that joins it, a node that has heard of no member, a node whose finished drain is cancelled beyond the cut, and a single node to which firewalls refuse every dial.

**Cause.** To the others this looks exactly like two crashes, one after the other, after which lists must work.

**What was tried.** No listing can tell the two cases apart, so the far side must not save. Commit 0732a03f refused a job or a put with several copies if half of the members fell silent while this node, or all its company, was away.
That kept `refs` whole in 3 of 3 cuts that shifted from one node to two. It was removed for two reasons:
- Of four nodes, one was paused and came back, and two others vanished `T/2` later. The survivors could then save nothing until an operator came.
- It added false errors in 11 of the first 9,000 seeds of `jobs`, `detached` and `dataset-waves`.

It also let a newcomer pass as company, or a node whose workers had all vanished could never use their replacements. An exact rule needs a quorum, which a cluster of spot machines may never have.
