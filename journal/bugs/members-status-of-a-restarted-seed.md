# `plasmid status` on a restarted seed showed a healthy cluster of one

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** The seed restarted while the other members were paused. `jobs` raised with their names, but `status` printed "1 of 1 up" and exited with 0.

**Cause.** A node that had not joined showed its seeds as down, but not [the members that it recalls](members-own-seed-restarts-in-a-cut.md).

**Fix.** It shows those as down too.

**Test.** `test_a_node_that_is_its_only_seed_and_restarts_in_a_cut_lists_no_jobs_wrongly`.

**Cost.** None.
