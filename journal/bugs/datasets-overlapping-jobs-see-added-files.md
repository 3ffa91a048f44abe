# A job sees the files that root adds to a dataset after the job has opened it

Status: fixed in version 2.0. All before **Fix** describes version 1.1.

**How it showed.** By an independent review. A tool that ran as root wrote an index beside its input, and other jobs on that node saw the index.

**Cause.** Jobs share a tree, and modes do not bind root.

**What is closed.** A node with [`--immutable-datasets`](datasets-root-could-change-a-services-datasets.md), as under the systemd unit, refuses the addition.
On any node, [no open gives added files](datasets-opens-gave-a-running-jobs-files.md), unless it has `verify=False`, and `plasmid get` copies none.

**What is left.** A job that had the tree open before the addition, on a node that lacks the option, `CAP_LINUX_IMMUTABLE` or Linux 6.0.

**Why no fix is left for such a node.** A fix must refuse the addition, hide it from the other job, or fail that job.

| Way | Why not |
|---|---|
| Refuse by a flag or a read-only mount | Each takes a capability that this node lacks |
| Refuse by confining the tool, in `plasmid run` | The tool that writes need not be a descendant of Plasmid's: Docker's daemon starts a container, and a program passes `Dataset.path` to whatever it likes |
| Hide it in a tree of hard links for each open | Tried with `cp -al`. Making or removing a link changes the ctime of the file that all jobs share, so `tar` failed with "file changed as we read it" in 20 of 20 runs beside a job that merely began and ended. A tree of 100,000 files also took 0.7 s and 21 MB that no budget counts |
| The same, with the trees made beforehand | Nothing bounds the number of opens, so that only delays the same failure |
| Hide it in a tree of symbolic links, or of copies | Promise 10e is real files, and one copy on a node. A tool that resolves a link writes to the shared tree again |
| Fail the job | That [was a bug of its own](commands-added-files-failed-a-run.md): nothing tells whose file it is, or whether the job looked at it. A program that has a path cannot be failed at all |

Turning the option on by itself, wherever a node has the capability, was weighed and not built. That would cover only nodes that root starts by hand. It would also make `rm -rf /dev/shm/*` fail there unasked, and with it a Slurm epilog, which takes its machine out of service.

No tree for each open would be enough either. The jobs of a Snakemake workflow share one link, and those of an engine under `plasmid run` share one open. And root could still overwrite the files' bytes, of which a node has one copy.

**Fix.** Jobs get [read-only mounts](../covers.md), which bind root too and need no capability. `Dataset.path` is the master copy's name or a private copy of a put, so no tool has a name by which it could add to the node's copy.

**Test.** `test_what_a_tool_adds_to_a_put_is_not_seen_by_a_job_that_began_earlier`, `test_a_command_sees_only_what_another_has_added_to_the_master` and `test_a_put_is_read_only_even_for_root_and_is_not_there_for_others`.
