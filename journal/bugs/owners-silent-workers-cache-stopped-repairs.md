# One silent worker's cache stopped other jobs' repairs and drains

Status: fixed.

**Found by** an independent tester (a model), in three cases.

**How it showed.** A driver scattered its inputs, tasks filled their stores with them, and one home left by SIGTERM. The driver then crashed or was paused. For `--orphan-time` no node took another job's copies, so the next crash or SIGTERM lost them (6b, 8d).

**Cause.** A silent worker's cache stayed in doubt, all of it, until every home had said that it still had all its primaries. A home that has drained or restarted never says so. Only a put's further copy had a way out.

**Fix.** A doubt ends object by object, when any member lists a primary. What remains gives way by [one rule](../durability.md#the-rules-for-cache-in-doubt) for puts, repairs and drains. A home no longer has to remember whether it lost or freed its primaries.

**Test.** `test_a_silent_workers_cache_holds_up_nothing_though_its_home_has_left`, `test_the_cache_of_a_node_that_has_crashed_gives_way_to_a_repair`, `test_a_stopping_nodes_last_copy_outranks_cache_in_doubt` and `GatedBySilence.OnlyTheCopiesThatNobodyHasListedStayInDoubt`.

**Cost.** `AskPrimaries` and `Primaries` replace `CheckHome` and `HomeChecked`. A node on which a doubt holds up a copy asks every member, and gets 8 bytes for each primary of that owner's.
