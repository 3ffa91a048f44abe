# A dataset's directory can have an earlier time than its master copy's, while another job has it open

Status: fixed.

**Fix.** A tool sees the master copy's own directories. Only a directory that is covered whole is the node's, and [its times are in the key](../master-copies.md#directories-times). `test_a_directory_that_is_covered_whole_has_its_present_time` shows that. The rest of this entry describes version 1.1, whose mechanism and tests have gone.

**How it showed.** By reading, and then in a test. After `touch` of a directory, or after a temporary file had come and gone there, an open gave the copy that a node already had. Its directories had the times of when it was loaded, against promise 10e.
Names, bytes and the times of files are right. The Snakemake plugin takes its times from the master copy, and is not affected.

**Cause.** A path's key covers the times of files, but not those of directories.

**What is closed.** A worker compares the times of the copy's directories with those of its own scan. If they differ, it sends its times to the node, which sets them unless a job has that tree open. The node's later checks keep the new times.

**What is left.** An open that overlaps an earlier one on the same node gets the earlier one's times of directories.

**What was tried.** First we added each directory's mtime to the key. Each lock file then makes a new dataset, and a load [starts again if a file comes and goes](datasets-flipped-link-mixed-versions.md).
We opened a cached directory of 100 MiB 30 times, while a lock file came and went in it:

| A lock file every | Key as it is | Key with directories' times |
|---|---|---|
| 1 s | no failure, nothing read | no failure, 700 MiB read again |
| 20 ms | no failure, nothing read | 30 opens failed with "kept changing", 6.8 GiB read again |

Then we built two ways to give new times to an open that overlaps another. One job ran `tar` on such a directory 20 times, while another opened it every 100 ms. `tar` fails on an entry whose ctime changes as it reads. Its failures:

| The master's directory is touched every | A tree in use stays as it is (kept) | Times are set under the running job | The later open gets a tree of hard links |
|---|---|---|---|
| 1 s | 0 | 8 | 6 |
| 20 ms | 0 | 20 | 20 |

**Why no fix is left.** A directory has one time, so two jobs that are to see two times need two directories. A node has one copy of the files, which must be real files, so the second directory takes hard links or a mount.
A link changes the ctime of a file that the first job is reading, and a mount takes root. To make the second job wait could deadlock a pipeline, and to fail it would turn each lock file into an error.

**Test.** `test_a_directory_has_its_present_time_though_an_earlier_job_has_it_open` is expected to fail. For what is closed: `test_a_directory_has_its_present_time`, `test_new_times_of_directories_need_no_new_copy_on_any_node`,
`test_a_tree_that_is_made_again_has_the_new_times`, `test_a_directory_gets_its_present_time_and_stays_immutable`, `test_nothing_changes_under_a_job_when_another_brings_new_times`.

**Cost.** `SetDirectoryTimes` is new. Each open of a path takes one more `stat` for each directory. If a time differs, the open waits for one more job of the node's thread for files, even with `verify=False`, and that job may be queued behind a hash.
With 20,000 directories that had all been touched, an open took 0.53 s instead of 0.43 s. The node then keeps 8 bytes for each directory, which no budget counts.

**Review.** A tester found that [the first version failed concurrent opens of a very large tree](datasets-new-times-failed-concurrent-opens.md).
