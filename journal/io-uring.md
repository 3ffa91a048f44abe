# epoll against io_uring

With 600 nodes at 100 Mbit/s a node's cost is wakings and system calls, so fewer calls might pay. Commit 8370bb7 has a rival on liburing, and
c213a06 removes it. `PLASMID_RACE=ringpoll` waits on a ring, with changes of interest riding on the wait. `ringio` makes all links' reads
in one call, straight into the store, and all their writes in another. Both use `DEFER_TASKRUN`.

The machine and the commands are those of [congestion control](congestion-control.md).

| | `pair`, Gbit/s | its CPU s/GB | `rack` | `wide --scale 0.5` |
|---|---|---|---|---|
| epoll | 27.4 (reno) | 0.47 | 1.23, 52; 1.16, 49 | 1.16, 94; 1.16, 89 |
| `ringpoll` | | | | 1.16, 90 |
| `ringpoll ringio` | 28.8 | 0.52 | 1.41, 60 | 1.17, 101; 1.16, 94 |

epoll stays: the ring saved nothing where it should have won. The time goes into what the calls do, not into entering the kernel. The ring also has no
`sendfile` except on threads of its own, so the rival has the kernel copy what it sends, which is likely what loses `rack`. And container
runtimes often bar io_uring, so epoll would have had to stay beside it.

Not tried: `SEND_ZC`, which copies anyway between two sockets of one machine, and reads that stay posted, which every revoked grant would have
to cancel.
