# The Slurm recipe failed with `--ntasks`, beside another job, and when a task overran

Status: fixed.

**How it showed.** The job's `--ntasks` overrode the recipe's one task for each machine, so surplus nodes started. Two jobs on a machine wanted the same port. Nothing waited for the nodes, and a task that overran got one killed.

**Cause.** The recipe was a line of shell, and its test ran that line alone, outside any job.

**Fix.** `plasmid slurm` starts the nodes as one step, and shields it from the job's variables. Each task picks a free port and prints it, and all get the list through `srun`'s standard input, so no shared file system is needed.
A port computed from the job's id would need no exchange, but could be taken. The step has its own memory limit, later steps default to the rest, and [the nodes rank last](../oom-killer.md) for the job's limit.
It wraps a command instead of printing variables for `eval`, which would hide a failure to start.

**Test.** `tests/cluster/runtimes/test_slurm.py` submits the recipe's text, with smaller sizes, to Slurm 22.05 on two machines that are namespaces. Limits are enforced by its `task/cgroup` plugin, under cgroups of version 1. Other versions of Slurm were not tried.

**A hang that was Slurm's.** On a busy machine, the test of an overrun in a step once never ended. The step's cgroup counted one kill in the group that holds only `slurmstepd`, and its tasks lived on as orphans. The job's own limit had not been reached.
The same step without Plasmid hung in 4 runs of 4, with the same counts, and the kernel's log named `slurmstepd`. That machine lacks `CAP_SYS_RESOURCE`, so `slurmstepd` keeps a score of 0, and its 7.5 MB outweigh each of the test's processes.
The test had passed only because the node usually raises the tasks' scores before they fill the step. Its task now starts once it outranks `slurmstepd`, which is at once where Slurm can shield it. The test changes no score itself.

**Cost.** A Python process and an `srun` on the job's first machine.
