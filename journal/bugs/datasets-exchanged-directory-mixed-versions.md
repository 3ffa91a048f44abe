# A directory above a master copy that kept changing places made a dataset of two versions

Status: fixed.

**How it showed.** An independent review exchanged two releases' directories in a loop. Most opens of a directory below them, or of links into them,
gave files of both.

**Cause.** The two scans around a load compared the links on the way and the directories inside the tree, but not the directories on the way. Once a
load had met the same mixture as both scans, the node had it for every later scan that met it.

**Fix.** The scans also compare each directory on the way to the root and to a link's target. It must be the same inode, and its ctime must not have
changed without its mtime, which is what a rename does. The load waits out the clock's tick for directories and links, as it did for files.

**Test.** `test_a_directory_on_the_way_that_keeps_changing_places_mixes_no_versions`, and against false errors
`test_files_that_come_and_go_beside_a_master_copy_fail_no_open`.

**Cost.** One `statx` for each level of the path at each open. A `chmod` of such a directory made a load start again, until [the check was narrowed](datasets-chmod-above-failed-an-open.md). A directory that is moved away
and back during both scans and the load, and whose own entries change meanwhile, went unnoticed, until [the directories themselves were compared](datasets-busy-directory-mixed-versions.md).

**Wrong guesses.** Comparing all the times of those directories would fail every load below a busy one.
