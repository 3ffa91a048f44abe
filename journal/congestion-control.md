# Congestion control, and the socket's buffer

Our test kernels offer reno, cubic and BBR. BBR is their default, and a user who is not root may choose only that or reno. The node
asked for cubic, and so got BBR for most users. Commit 8370bb7 chooses by `PLASMID_RACE`; c213a06 removes that.

On an idle 32-core EPYC virtual machine. `pair` is `plasmid bench links --cases pair --size 2GB --runs 2`. The others are single
cold runs of `plasmid bench job --seed 1 --threads 1`, given as the wait over the wire limit, and CPU seconds.

| | `pair`, Gbit/s | its CPU s/GB | `rack` | `wide --scale 0.5` |
|---|---|---|---|---|
| BBR | 21.3 | 0.64 | 1.29, 55 | 1.18, 91 |
| cubic | | | 1.23, 52; 1.16, 49 | 1.16, 94; 1.16, 89 |
| reno | 27.4 | 0.47 | | 1.17, 94 |
| cubic, wide buffer | 32.5 | 0.38 | | |
| reno, wide buffer | | | 1.23, 52; 1.16, 49 | |
| and `SO_RCVLOWAT` at each frame | 35.1 | 0.37 | 1.26, 52; 1.17, 49 | |

Grants already pace the senders, so BBR's pacing only costs. Cubic stays, since it should recover sooner from loss on a long path, which
we did not test. Where it is barred the node now takes reno.

**The buffer mattered more.** A reader that is the bottleneck spent a fifth of its time sending the peer's data: the socket held less than
was granted, so the rest left only when a read opened TCP's window, and on one machine that runs on the reader's core. A link that has 256 KiB
to read at once now gets a buffer for a whole window. The budget bounds what can arrive, as before.

A low-water mark at each frame may add a little more. It was left out because a node would no longer see a slow piece getting through,
and that is how it tells slow from dead.
