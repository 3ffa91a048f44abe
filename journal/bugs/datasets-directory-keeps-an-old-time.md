# A dataset's directory can have an earlier time than its master copy's

Status: open.

**How it showed.** By reading, and then in a test. After `touch` of a directory, or after a temporary file has come and gone there, an open gives the copy that a node already has. Its directories have the times of when it was loaded, against promise 10e.
Names, bytes and the times of files are right. The Snakemake plugin takes its times from the master copy, and is not affected.

**Cause.** A path's key covers the times of files, but not those of directories.

**What was tried.** We added each directory's mtime to the key, and undid that. Each lock file then makes a new dataset, and a load [starts again if a file comes and goes](datasets-flipped-link-mixed-versions.md).
We opened a cached directory of 100 MiB 30 times, while a lock file came and went in it:

| A lock file every | Key as it is | Key with directories' times |
|---|---|---|
| 1 s | no failure, nothing read | no failure, 700 MiB read again |
| 20 ms | no failure, nothing read | 30 opens failed with "kept changing", 6.8 GiB read again |

Every node would also fetch the same bytes again, and need room for both versions. A fix without that harm would send the directories' times with each open, and have the node give a tree of hard links with those times. That has not been built.

**Test.** `test_a_directory_has_its_present_time`, expected to fail.
