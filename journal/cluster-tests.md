# Cluster tests strike through relays and namespaces, and leave nothing behind

2027-01-04. **Stands.**

## The problem
The simulator and the fault test strike at random. The tests in `tests/cluster` must strike in mid-transfer every time, hold an error to a deadline of 2 s, and pass without root on a busy machine.

They also start clusters side by side, and `plasmid up` must reach 1,000 nodes. Neither may leave a process, a file or memory behind, whoever is killed with `kill -9`.

## The options
| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| How is a link harmed? | Both ways, behind one interface. A TCP relay slows, holds, damages and records bytes without root. Network namespaces need root | Only the relay. The kernel still acknowledges what it holds back, so it cannot show a one-way cut, or TCP giving up |
| How is a deadline held on a busy machine? | Subtract the time that the processes waited for a core (`/proc/PID/schedstat`). At a load average over 200 on 32 cores, that was mostly under 0.15 s | A looser limit. Nodes then gave up after 0.8 of the timeout, which left 0.3 s |
| How are ports chosen? | In blocks of 50 below the ephemeral range, each claimed by binding a name in the abstract socket namespace | Port 0, which an outgoing connection can take while the node restarts. Lock files, which go stale, and do not work between users or namespaces |
| How do nodes end with their parent? | They watch it (`--exit-with`). A frozen node has its own process group, which the kernel hangs up on when it is orphaned. A shell that waits on a pipe removes the directory | `PR_SET_PDEATHSIG`, which follows the thread that started the node, and not its process |
| How does `plasmid down` know a node? | By pid, boot and start time, through a pidfd that it opened before checking | The pid alone |
| Which builds have sanitizers? | The ASan node is linked from the fuzzers' objects, and only the client is built with TSan | More builds, at 270 CPU seconds each under load |

## The decision
We built the middle column. Two late errors showed only in namespaces: a push to a node that could not receive (2.54 s), and a get from one (2.74 s).

These were the seconds from a fault to its error, before and in mid-transfer, with nothing subtracted. They predate [the failure detector](failure-detector.md). Pushes and scatters failed after 1.60 to 1.66 s in every case.

| Victim | Killed | Frozen | Cut, also one way |
|---|---|---|---|
| the owner's process | 0.004-0.26 | 1.44-1.71 | |
| the owner's node | 1.43-1.61 | 1.43-1.61 | 1.42-1.61 |
| the last holder | 1.51-1.62 | 1.67-1.70 | 1.64-1.74 |

To show that the tests can fail, we planted seven bugs, and each failed the test written for it: no checksum compared, a Proof not checked, a revoked grant landing in the store, a listener that does not back off, a worker's exit not watched, strangers never shed, and a new clock after a reset.

`bench/footprint.py many` and `large` measure local clusters. The 32 cores had a load average of 140 to 190, so the times are upper bounds.

| | First set of runs | Second |
|---|---|---|
| `up`, 1,000 nodes of 8 MiB (twice) | 2.5 s, 2.7 s | 11.3 s, 10.0 s |
| `status` of them (twice) | 0.7 s, 0.7 s | 1.3 s, 1.1 s |
| `down` | 0.7 s | 1.0 s |
| The largest idle node | 448 KiB private, 1 thread | the same |
| One 64 GiB node, time to ready | 17.3 s | 42.5 s |
| Filling it: 63.94 GiB in puts of 64 MiB, from one thread | 31.0 s | 41.5 s |
| That node when full | 820 KiB private | the same |

The second set had its own `/dev/shm` (`unshare -m`, then `mount -t tmpfs -o size=100G tmpfs /dev/shm`), which showed that no process, file or byte was left after `down`. After `kill -9` of every node, only their sockets and logs stay, until `down` or the next `up`.

## Wrong guesses
- **That deleting a link's queueing discipline just lifts its cap.** It also drops the queue. A holder that could send but not receive then gave its error after 1.94 to 2.05 s, with 7 of 16 runs over the limit, probably because its retransmissions kept arriving.
  Raising the rate instead gives 1.74 to 1.75 s (24 runs). The slower case is real on a lossy link, and promise 3a counted from the last block.
- **That SIGTERM and then SIGCONT is a safe way to stop frozen nodes.** Under ASan, six of about a hundred tests hung with a node spinning in its exit. LeakSanitizer stops the process to scan it, and the SIGCONT presumably cancels that stop. With SIGCONT first, none hung.
- **That cleaning up in a generator's `finally` is safe.** A forked child that exited normally collected the generator, and removed its parent's cluster directory.
- **That every sanitizer report is a bug.** UBSan's check of vptrs reported a sound object in a node that was out of descriptors, and is off. TSan reports `close()` unmapping a draft under its writer, which is by design and is suppressed.
