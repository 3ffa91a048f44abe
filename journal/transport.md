# Nodes exchange plain structs over one TCP connection, with epoll and cubic

2027-01-04. **Stands,** except that since 2027-01-05 a pair of nodes may open a second connection, for [the failure detector's probes](failure-detector.md).

## The problem
A job sends millions of messages of 16 to 80 bytes beside its payload. With 600 nodes at 100 Mbit/s, a node's cost is wakeups and system calls.
With two nodes on a fast link, the cost is copying. One transport has to serve both.

## The options
### Chosen by reasoning, before anything ran
| Chosen | Rejected | Why |
|---|---|---|
| Plain structs | FlatBuffers | Every message has a fixed shape, and nodes of different versions refuse each other. A schema adds a table and a verifier pass, to buy evolution that we do not use. `Plain` rejects padding at compile time, and a test pins each size. If mixed versions must ever talk, this choice is wrong |
| epoll, in a wrapper of about 150 lines | Asio | The loop takes every event, decides once, and writes once to each peer. With completion handlers, that batching would have to be rebuilt on top |
| A frame with payload has a header of at least 128 bytes | A length prefix | Payload must go straight into the store, so a prefix means three reads a frame. With a minimum size, the read of one payload also takes the next header. At first every frame was padded, which [proved costly](runs/failure-handling.md#a-slow-link-under-1000-readers) |
| One connection for a pair of nodes | One for each direction | Two need no rule for dials that cross. But `crumbs` would open 358,000 connections instead of 180,000, and a connection costs more CPU time than the objects that cross it |

### Measured: io_uring and congestion control
Commit 8370bb7 has the alternatives behind the variable `PLASMID_RACE`, and c213a06 removes them. The runs were on an idle 32-core EPYC virtual machine.
`pair` is `plasmid bench links --cases pair --size 2GB --runs 2`. The last two columns are single cold runs of `plasmid bench job --seed 1 --threads 1`, each given as
the time over the [wire limit](README.md#terms), and then the CPU seconds.

The io_uring variants use liburing with `DEFER_TASKRUN`. `ringpoll` waits on a ring, and submits changes of interest with the wait. `ringio` also makes all reads in one call,
straight into the store, and all writes in another.

| Event loop | `pair`, Gbit/s | `pair`, CPU s/GB | `rack` | `wide --scale 0.5` |
|---|---|---|---|---|
| epoll | 27.4 (reno) | 0.47 | 1.23, 52; 1.16, 49 | 1.16, 94; 1.16, 89 |
| `ringpoll` | | | | 1.16, 90 |
| `ringpoll ringio` | 28.8 | 0.52 | 1.41, 60 | 1.17, 101; 1.16, 94 |

Our kernels default to BBR, and let a user other than root choose only that or reno. The node asked for cubic, so most users silently got BBR.

| Congestion control | `pair`, Gbit/s | `pair`, CPU s/GB | `rack` | `wide --scale 0.5` |
|---|---|---|---|---|
| BBR | 21.3 | 0.64 | 1.29, 55 | 1.18, 91 |
| cubic | | | 1.23, 52; 1.16, 49 | 1.16, 94; 1.16, 89 |
| reno | 27.4 | 0.47 | | 1.17, 94 |
| cubic, wide buffer | 32.5 | 0.38 | | |
| reno, wide buffer | | | 1.23, 52; 1.16, 49 | |
| and `SO_RCVLOWAT` at each frame | 35.1 | 0.37 | 1.26, 52; 1.17, 49 | |

## The decision
- **epoll stays.** io_uring saved nothing on `wide`, where it should have won. It has no `sendfile` except on its own threads, so the kernel copies what is sent, which probably explains `rack`.
  Container runtimes often forbid it, so epoll would have had to stay beside it. We did not try `SEND_ZC`, which copies anyway on one machine, or reads that stay posted, which every revoked grant would have to cancel.
- **Cubic, or else reno.** Grants already pace the senders, so BBR's pacing only costs. Cubic should recover from loss on a long path sooner than reno, which we did not test.
- **A fast link's socket holds a whole window,** once it has had 256 KiB to read at a time. The budget still bounds what can arrive.
- **No low-water mark at each frame.** It might add a little speed, but a node would no longer see a slow block getting through, which is how it tells slow from stalled.

One connection limits a pair of nodes to what one core can read. Since 2027-01-08 a fast pair has [several](connections.md), and those do use a low-water mark.

## Wrong guesses
- **That fewer system calls would pay.** The time goes into what the calls do, not into entering the kernel.
- **The socket's buffer mattered more than congestion control.** It held less than was granted, so the rest left only when a read opened TCP's window.
  On one machine that work runs on the reader's core, and took a fifth of the reader's time.
