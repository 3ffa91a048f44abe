# A drain beside a failing disk made the node spin for ever

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** With 40,000 unreadable objects of a job, the node answered nothing, and only SIGKILL ended it.

**Cause.** The holder answered each `Demote` by reporting its copy as unreadable. The steward then took it for a spare primary, and demoted it again. Both were in one node, so `Core::flush` never returned.

**Fix.** A repeated report of a demoted copy changes nothing. `Core::flush` returns after 1,000 passes, and goes on in the next round. A steward also ignores a message that it does not expect, where it used to abort.

**Test.** `test_a_drain_of_unreadable_copies_leaves_the_node_answering`.

**Cost.** None.
