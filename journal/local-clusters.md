# Starting a thousand nodes, and leaving nothing behind

## The problem
Tests start clusters side by side, `plasmid up` must reach 1,000 nodes, and neither may leave a process, a file or memory
behind, whoever is killed with `kill -9`. The alternatives below were weighed, not built.

## Choices
- **Ports** come from below the ephemeral range, in blocks of 50, each claimed by binding a name in the abstract socket
  namespace. Port 0 gives an ephemeral port, which an outgoing connection can take while its node restarts. Lock files go
  stale, and do not work between users or network namespaces.
- **A `LocalCluster`'s nodes** watch their parent with `--exit-with`. `PR_SET_PDEATHSIG` follows the thread that started the
  node, not its process. A frozen node cannot watch anything, but each has a process group of its own, and the kernel
  hangs up on a stopped group when it is orphaned. A shell that waits on a pipe removes the directory.
- **`plasmid down`** knows a node by pid, boot and start time, and signals it through a pidfd that it opened before checking.

## Figures
`.venv/bin/python bench/footprint.py many`, and `large`, on 32 cores that were busy with other work (load average 140 to
190), so the times are upper bounds. Both sets of runs are given.

| | First | Second |
|---|---|---|
| `up`, 1,000 nodes of 8 MiB (twice) | 2.5 s, 2.7 s | 11.3 s, 10.0 s |
| `status` of them (twice) | 0.7 s, 0.7 s | 1.3 s, 1.1 s |
| `down` | 0.7 s | 1.0 s |
| The largest idle node | 448 KiB private, 1 thread | the same |
| One 64 GiB node, time to ready | 17.3 s | 42.5 s |
| Filling it: 63.94 GiB in puts of 64 MiB, from one thread | 31.0 s | 41.5 s |
| That node when full | 820 KiB private | the same |

The first set could not tell what was left in /dev/shm, since others were using it. The second ran on a mount of its own
(`unshare -m`, then `mount -t tmpfs -o size=100G tmpfs /dev/shm`): no process, file or byte was left after `down`. After `kill -9`
of every node no process or byte was left; their sockets and logs stay until `down` or the next `up`.

## What went wrong
- A forked child that exited normally removed its parent's cluster directory: the clean-up sat in a generator's `finally`,
  which runs when the child's interpreter collects the generator.
- Stopping sent SIGTERM and then SIGCONT, for the sake of frozen nodes. Under ASan six of about a hundred tests then hung, with
  a node spinning in its exit. LeakSanitizer stops the process to scan it, and a SIGCONT presumably cancels that stop. With
  SIGCONT first, none hung.
