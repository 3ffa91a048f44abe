# A command that waited for its input to change never ended

Status: fixed.

**How it showed.** An independent tester (a model) found it. A job polled a status file until an instrument wrote "done" there. Under the cover it read the old copy for ever.

**Cause.** The master copies were looked at only after the command's end.

**Fix.** They are also polled while it runs, under `plasmid run`, `cover.run` and `cover.popen`. At a change the programs are ended. To take the mounts away instead would not help `tail -f`, which has the copy open.

**Test.** `test_a_program_that_waits_for_a_change_is_ended`.

**Cost.** A `stat` of each file every second at first, and every minute after four minutes. The pauses are at least 50 times as long as a look. A command that would have failed at its end now stops halfway.

**Review.** An independent tester (a model) saw one failed `stat` end a command. An error that says nothing about the file now fails only the final check: `test_a_master_that_cannot_be_looked_at_for_a_while_has_not_changed`.
