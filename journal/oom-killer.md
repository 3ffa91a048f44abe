# A node without privileges raises its neighbours' OOM scores

2027-01-08. **Stands.**

## The problem
The kernel's OOM killer ends the process with the most resident memory, and a node has its whole store mapped. So any job that filled a shared cgroup got the
node killed, with every object on it. Eight `touch` processes of 1 MiB each did that to a node of 200 MiB, by creating 160,000 files faster than the kernel could write their inodes.
Under Slurm the node and the tasks share the job's limit, so there it was the usual outcome of a task's overrun.

The remedy is a negative `oom_score_adj`, which takes `CAP_SYS_RESOURCE`. A Slurm user does not have that, and neither does root in a Docker container.

## The options
Only the first and the last two were built. The others were rejected by reading `mm/oom_kill.c`'s rule: resident pages, swap and page tables, plus `oom_score_adj` thousandths of the limit.

| Option | Verdict |
|---|---|
| **Lower the node's own score** | Built, and all that a privileged node does. It is -999: at -1000, a cgroup with only the node in it has no victim, and hangs |
| Raise the scores of workers and of `plasmid run`'s commands only, as Ray does for its workers | The culprit is often neither, as with `touch`. And it reorders the job: an innocent worker, with the objects that it owns, would go before a larger process that never connected |
| Unmap the store's pages, so that the node looks as small as its heap | They come back with each transfer, at the price of a fault. A node of 8 MiB still outweighs `touch` |
| A decoy child with a score of 1000 | Its death frees nothing, so the kernel chooses again at once |
| A cgroup of the node's own | Built for Slurm, as a job step. It is not enough: the job's cgroup is above it, and the batch script or two steps together can fill that |
| **Raise every process under the same limit, by the node's share** | Built. Within that limit it is the same order as lowering the node's own, and it needs no privilege |

## The decision
`OomGuard` lowers its own score as far as it may. If that is not -999, a thread lists the processes under the outermost limit of which the node has 0.4% or more,
and raises them to the node's score plus its share. Where the limit is the machine, only workers are raised: the user's other processes on a workstation are not the job's.

Would a user expect a library to change other processes' scores? Not as such. But the only effect inside the limit is the one that they do expect, that the task dies and the store lives.
The rule is kept narrow: without a limit only workers change, and a small node makes a small change. Scores below the node's are somebody's choice, and stay. `--keep-oom-scores` turns it off.

What it costs:
- If the whole machine runs out, the raised processes go before others of their size. The scores outlive the node, since children have inherited them and cannot be told from processes that chose theirs.
- The thread polls, and since 2.1 [inotify also wakes it](bugs/node-killed-for-a-neighbours-overrun.md). That alone would miss `CLONE_INTO_CGROUP`, and Slurm sets a task's score to 0 after it has joined. The pause grows with the number of processes, and an idle node took 1.2, 1.2 and 1.0% of a core beside 1, 64 and 1,000 of them.
- A process that enters from outside and fills the memory before the thread has run is not ranked. `plasmid slurm` closes that gap for a job's steps by lowering their default limit.

## What each part does alone
Twelve processes of 64 MiB overran a Slurm job of 600 MiB, whose node had a store of 256 MiB. The `touch` row is the case above, repeated for 80 s.

| The overrun is in | No protection | The step's limit alone | With the scores |
|---|---|---|---|
| A step | not run | the node lives | the node lives |
| The batch script | not run | **the node is killed** | the node lives |
| Eight `touch` processes, without Slurm | **the node is killed** in the first round | | the node lives |

Those runs were under cgroups of version 1, without `CAP_SYS_RESOURCE`. Under version 2, on Linux 6.1 with systemd, `tests/cluster/operations/test_systemd.py` shows a node outliving an overrun both as root and as `nobody`.
There a store of 400 MiB under a `memory.high` of 200 MiB is refused in 0.4 s, and the node outlives the `touch` case too.

## An independent attempt to break it
It tried default sizes in cgroups of 64 to 256 MiB with 1 to 16 nodes and a full page cache, nine shapes of Slurm job, and crowds of small processes. It found three faults, each now with a test:
- 100 processes of 5 MB in the batch script got `plasmid slurm` itself killed, which ended the job. It had been raised like any task. It and its `srun` are now left alone, as nodes are.
  The batch script's shell is not, so tasks of under 3 MB could still end the job.
- A node with a sixty-fourth of its limit was killed beside 100 smaller processes, since only nodes with a thirty-second took part. Now a smaller node looks less often instead, which bounds the cost as well.
- `plasmid slurm --mem` without `--store` left the node to size itself from the whole machine, where Slurm enforces nothing.

## Wrong guesses
- **That root can always lower a score.** Our own test machines lack the capability.
- **That each limit needs only the node's share of that limit.** Under Slurm the processes in the node's own step were then raised by 590 and the tasks by 443,
  and the kernel killed that step's `slurmstepd` for a task's overrun. All now get one raise, the largest.
- **That a point of score is a thousandth of the limit.** The kernel rounds that down to whole pages. In a cgroup of 222 MiB, 945 points were 52,920 pages, the node had 53,593, and `touch` still got it killed.
- **That a node could simply take its inherited score.** A node that is started by a raised process would then raise the others further, and after a few restarts all would be at 1000.
  Any process may undo a raise, so a node first finds the lowest score that it is allowed.
- **That a score above the node's shows that the node has ranked a process.** `test_a_node_with_a_small_share_outlives_a_crowd_of_smaller_processes` waited for that, and now and then its node was killed.
  The kernel's log gave the crowd a score of 5, which it had inherited: an earlier test's large node had raised the pytest process. So the crowd began within the node's pause, which is one of the listed gaps.
  With that score inherited, it failed 8 of 8 runs. It now waits for the whole raise, as its neighbour did, and passed 8 of 8.
