# `plasmid get` and `plasmid run` succeeded with a dataset that had lost files

Status: fixed.

**How it showed.** By an independent review. A cleaner of `/dev/shm` removed some of a dataset's files, as one that goes by age does. A `plasmid get` that was under way wrote a directory without
them, and exited with 0. A command that listed its input made an output of the rest, which was saved.

**Cause.** The node checks the tree only at an open. `get` walked whatever was there, and [`run` looked only at the node's directory](tools-run-after-cleaning.md).

**Fix.** Both note the inode of each entry right after the open, and fail unless all are still there at the end. A file that the node has made again has another inode, so that is noticed too.

**Test.** `test_a_get_gives_no_directory_that_lacks_a_file`, `test_a_command_that_has_lost_one_file_of_an_input_saves_nothing`.

**Cost.** Two walks of each input. A command that runs as root and removes a file of its own input now gives 125. A cleaning that begins and ends between the node's check and the first walk [was missed](commands-get-missed-a-file-cleaned-during-the-open.md).

**Review.** An independent review found that [files which a job had added failed good runs](commands-added-files-failed-a-run.md), which is fixed.
