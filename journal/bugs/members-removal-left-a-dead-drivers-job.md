# `plasmid remove` left the job of a driver that had died with the machine

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** The command said "Removed", and the job stayed. That took an earlier restart of the driver's node, or a reboot of the machine before the removal.

**Cause.** The catalog ended only the jobs that the address's last incarnation had made, and only if that one was removed.

**Fix.** A node tells the catalog when a driver has resumed a job there, and when that connection ends. A removal ends the jobs of every incarnation that it removes. Behind a successor of release 3.0, which does not tell, it does as before.

**Test.** `test_a_removal_ends_the_jobs_of_the_drivers_that_went_with_the_node` and `test_a_driver_that_has_connected_again_is_gone_only_once_it_closes`.

**Cost.** One new request, `FollowDriver`.
