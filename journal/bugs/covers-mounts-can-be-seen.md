# A program that stays on one filesystem can pass over covered files

Status: ended with covers, which [snapshots](../snapshots.md) replaced. Nothing is mounted. `test_a_program_that_compares_devices_by_itself_sees_no_mount` now passes. The rest of this entry describes version 2.

**How it shows.** An independent tester (a model) found it. `du -x` leaves out files that have mounts of their own. `find -xdev`, `tar --one-file-system` and `rsync -x`, started above an input of over 4,096 files, leave out all of it. The status is 0.
A program that remembers inodes is misled too: another tester showed that `git diff-index` called a clean tree changed.

**Cause.** These tools compare devices. A file's device is that of the filesystem that has its pages, and to give it other pages is all that a cover does.

**What was done.** `plasmid run` mounts nothing if the command's words have such an option or that use of Git, or those of a script or a makefile that they lead to. `datasets.cover` looks only at a program's own words. Neither reaches its own calls.
No mount can do better. Between the root and a file in memory, the device must change somewhere, and a tool that starts above that point sees it. An overlay or FUSE only moves the point. Nor can the skip be noticed afterwards, since a `stat` leaves no trace.
A mount for every file would satisfy all but `du`, but a namespace holds 100,000 mounts at most, and a container doubles them.
[A warden that answers such calls for the master](../warden.md#what-failed) was built (d4bb5b76). It passed the test, and gave wrong answers to any program with a signal handler.

**Test.** `test_tools_that_stay_on_one_filesystem_get_the_same_results`, `test_git_calls_no_covered_file_changed`. `test_a_program_that_compares_devices_by_itself_sees_no_mount` is expected to fail.

**Cost.** Commands with such words read the master copies.
