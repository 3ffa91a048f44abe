# A cover hid a file's locks and extended attributes

Status: fixed.

**How it showed.** An independent tester (a model) found it. A reader took `flock -s` on the empty lock file of an input of 4,200 files, did not wait for the updater, and read two versions with status 0. A lock on any other covered file was not seen either, and `tar --xattrs` saved no attributes.

**Cause.** Locks and attributes belong to an inode, and the copy is another. An empty file got no mount of its own, but still came with a directory that was covered whole.

**Fix.** A file stays the master's if it is empty, locked, known to be open for writing, or has `user.*` attributes. In a whole cover the master's own file is mounted back over its copy.
A file that is locked later is uncovered before the next program starts, or at the next check. A command fails if a check finds a conflicting lock on the copy, or an exclusive one, which other machines would never see. [Briefer locks](covers-brief-locks-go-unseen.md) are still missed.

**Test.** `test_a_lock_on_the_master_keeps_a_program_out`, `test_a_program_whose_lock_has_kept_nobody_out_is_ended`, `test_a_file_that_is_being_written_is_followed_in_its_master`, `test_tools_get_the_same_results_from_a_seeded_tree`.

**Cost.** Each cover reads `/proc/locks`, and opens each master once to ask for its locks. On a network filesystem that is about three more requests for each file.

**What failed.** The first version did not cover a directory whole if it had an empty file, as the manual said. One `_SUCCESS` or `__init__.py` then cost a large input its cover, and four existing tests showed that.

**Review.** An independent tester (a model) found three faults in the first fix (00c7ef5a). To uncover one file it detached a whole directory, where a program then lost `..`. It forgot a copy's locks once the file was uncovered. And two runs could lock two copies.
`test_a_lock_on_one_file_leaves_a_program_in_its_directory` and `test_a_lock_on_a_copy_that_has_been_uncovered_fails_too` show the first two.
