# A file that `plasmid get -o` replaced could be read by more users than the old one

Status: fixed.

**How it showed.** By an independent review. A file was readable by its owner and, through an access list, by one colleague. After `plasmid get -o`, its whole group could read it. The same happened with a directory's default list, and with a group that the caller could not give the new file.

**Cause.** The new file got the old one's mode and nothing else. The group's bits of a mode are the mask of an access list, if there is one, and otherwise belong to one particular group.

**Fix.** The new file gets the old one's POSIX access list, or none if that had none. If the list or the group cannot be kept, the group's bits are left out, and others keep only what the old group had too: nothing, if there was a list.

**Test.** `test_a_replaced_file_has_the_access_list_of_the_old_one`, `test_a_file_that_cannot_keep_its_group_is_not_opened_to_another`.

**Cost.** In that last case, the old group can no longer read the file. The access lists of NFS version 4 are not copied.

**Review.** An independent review found that a group or a user whom the old file had barred, as with mode 0604, could read the new one as one of the others. That is fixed: `test_a_file_that_cannot_keep_its_group_is_not_opened_to_those_it_barred`.
