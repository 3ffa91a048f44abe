# `plasmid run` waited for the room that its own inputs held

Status: fixed.

**How it showed.** An independent tester (a model) found it. With twelve inputs too many for the store, the command started after twelve times `--full-timeout`.

**Cause.** Each input waited for room by itself, and the node cannot know that the earlier ones will stay.

**Fix.** A cover counts the room that it holds, and reads what cannot fit beside that from the master copy at once. After one wait for the room of others, it asks only for what fits now. Puts are opened first, since they have no master copy to fall back on.

**Test.** `test_a_run_does_not_wait_for_the_room_that_its_own_inputs_hold`, `test_a_run_waits_only_once_for_the_room_that_others_hold`.

**Cost.** After such a wait, an input may be read from its master though another job has it in memory.
