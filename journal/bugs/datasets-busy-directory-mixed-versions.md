# Links through a busy directory that changed places made a dataset of two versions

Status: fixed.

**How it showed.** By reading the cost of [an earlier fix](datasets-exchanged-directory-mixed-versions.md), and then in a trial. Two releases' directories were exchanged in a loop, while a lock file came and went in them.
An open of a directory of links into them gave one file of each release, against promise 10a. The other way round, an open of untouched files "kept changing" if a directory on a link's way had a `chmod` while its parent changed.

**Cause.** Both came from judging renames by times. A directory with a new mtime passed for one that had stayed, and one with only a new ctime and a changed parent for one that had moved.

**Fix.** Times of such directories are no longer used. A scan resolves each link name by name, and starts again if one path has led to two directories. So a single name that changes can mix nothing, whatever its pace.
For several names, the loader looks at all these directories in at least 16 rounds, between its two scans. One round without a rename proves that they were all in their places together.

**Test.** `test_a_busy_directory_that_changes_places_mixes_no_versions`, and the case with links of `test_a_chmod_of_a_directory_on_the_way_fails_no_open`, which now changes the parent too.
`test_links_may_lead_up_and_through_others_and_through_proc` holds the resolution to the kernel's.

**Cost.** Each link below the root takes three system calls for each name on its way, in every scan. A load of a tree with links takes 5 ms more, or 16 look-ups for each directory on their ways. It no longer waits out the clock's tick for those directories.
The rounds are no proof against a writer that renames two directories in step with each look-up. Look-ups cause no event that another process could follow.

**Wrong guesses.** That the times could be made to serve. A rename with a change of entries leaves the very marks of a busy directory in a busy parent, which must not fail an open.
