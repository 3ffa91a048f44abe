# Probe links were never closed, so a test that counts descriptors failed now and then

Status: fixed.

**How it showed.** `test_twenty_jobs_leave_nothing_behind` counted 86 descriptors where it had counted 80, once, on a busy machine. Pausing one node during the jobs shows it every time.

**Cause.** When a ping is late, two nodes open a probe link. Nothing closed that link again. The test compared the counts after 3 jobs and after 20, so it failed whenever some node was first slow between the two.

**Fix.** `Network` closes a probe link that has been idle for `--timeout`. The test was wrong too, since a probe link is rightly open for that long. It now waits until each node has no more than it began with and one link to each peer. That is stricter than before, because what the first three jobs leave counts too. `test_all_to_all_rounds_take_one_connection_a_pair` had the same weakness, and waits in the same way.

**Test.** `test_the_probe_links_of_a_pause_are_closed_once_idle`.

**Cost.** After an idle `--timeout`, the next probe on a probe link pays for a handshake again, as the first always did.

**Review.** By reading, an independent review found both changed tests as strict as before: a descriptor that stays, or a second usual link, still fails them.
