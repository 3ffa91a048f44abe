# A job sees the files that root adds to a dataset after the job has opened it

Status: open.

**How it showed.** By an independent review. A tool that ran as root wrote an index beside its input, and other jobs on that node saw the index.

**Cause.** Jobs share a tree, and modes do not bind root.

**What is closed.** [No open gives added files](datasets-opens-gave-a-running-jobs-files.md), unless it has `verify=False`, and `plasmid get` copies none. What is left is a job that had the tree open before the addition.

**What was tried.**
- *A tree of hard links for each open,* with `cp -al`. Making or removing a link changes the ctime of the file that all jobs share. So `tar` failed with "file changed as we read it" in 20 of 20 runs beside a job that merely began and ended.
  A tree of 100,000 files also took 0.7 s and 21 MB that no budget counts, for each job. Giving one only to root's opens would break root's jobs in the same way, and would miss a container that an ordinary user starts.
- *Refusing the addition,* by reading only. A read-only mount or an immutable directory takes a capability that neither the node nor root in an ordinary container has.
- *Failing a job whose tree was added to* [was a bug of its own](commands-added-files-failed-a-run.md): nothing tells whose file it is, or whether the job looked at it.

No tree would keep root from the files' bytes, of which a node has one copy. Promise 10e therefore says that root can change a dataset's files.

**Test.** `test_what_a_tool_adds_to_a_dataset_is_not_seen_by_a_job_that_began_earlier`, expected to fail.

**Cost.** None. Give a container its inputs read-only.
