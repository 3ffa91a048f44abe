# A command passed though its copy of an input had been changed

Status: fixed.

**How it showed.** An independent tester (a model) found it. Root overwrote a put's file in `/dev/shm` under a command, or a path's file which another job's open then mended. The output was saved.
Two suspicions of the same kind proved true. With `--no-mount`, a file could be removed from a put's copy. And `plasmid get` could copy a file that the node was still making again.

**Cause.** Puts were not checked, and a path's copy was looked up by its name, which by then led to the mended file.

**Fix.** Every file that a program is given is noted at the start, and looked up through its mount at each check. If only the ctime of a path's copy differs, the bytes decide. A put's file is copied or opened only while it is as the node finished it.

**Test.** `test_a_write_to_the_nodes_copy_is_noticed_though_the_node_mends_it`, `test_a_change_to_a_puts_copy_on_disk_fails_the_command`, `test_no_copy_is_made_of_a_file_that_the_node_is_making_again`.

**Cost.** Three `stat` calls for each file of a put.

**What failed.** A master that is replaced takes its mount with it, so the first fix (00c7ef5a) compared the new file with itself. One of the same size and time passed. The tests on NFS showed that, and `test_a_command_fails_if_a_covered_file_has_changed_under_it` now has the case.
