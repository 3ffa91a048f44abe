# One driver's scatter

**Stands in part:** the send threads were [removed](removals.md) on 2027-01-05.

The goal is 500,000 objects a second, which is 8 ms for a call of 4,000. An EPYC did 343,000. Figures here are from a 32-core Xeon
virtual machine, on which the same code (906410b) did 93,000 to 156,000. Its speed changes by half from one minute to the next.

## What was serial
Of a call's 31 ms, the driver's node was busy for 26 and its worker for 16. Two fifths to a half of the node's time was `sendmsg`: 200 frames
a call, each of which wakes a sleeping process, and 10 MB to copy. None of that needs the `Core`.

`--threads` does not help, since a link's thread needs the `CoreLock` between any two system calls, and here the decisions hold it for
the other half of the time. So `SendThreads` are lent whole frames, and take no lock. [That lost](send-thread.md) for one stream of
blocks, where every frame paid for a waking. Here one waking serves a round's ten frames or so.

Each row is one run of `plasmid bench objects --cases scatter --scale 0.2`. The last column is a call's time over the time that the
benchmark takes to make up its input, which follows the machine's speed.

| | Thousands a second | Call, over making its input |
|---|---|---|
| as it was | 130, 114 | 7.1, 6.1 |
| [huge pages](cold-memory.md) | 165, 134 | 6.3, 5.4 |
| and `--threads 3` | 142 | 4.8 |
| and two send threads | 184 | 4.3 |
| three | 141 | 4.0 |
| three, from two links on, and a window of 4 MiB | 167 | 5.0 |
| **two, and the owner's table in runs of 3,250** | 248 | 4.1 |
| the same with that window, and prefetching 4 KiB of each buffer | 200 | 5.4 |

The worker was then as busy as the node. A sixth of its time went to its table of records, which grew step by step to 1.7 MB for every
26,000 objects. A run is now an eighth of that, and is made at its full size if the last one filled.

**Only with a core to spare.** On `crumbs` with 420 nodes, where no producer gets a fifth of a core, send threads cost 3%: 4.86 and 4.87 s,
in turn with 4.72 and 4.72. So a node lends only while it has had half a core for the last 20 ms. We had guessed that more
threads would win the producers a larger share of the machine.

## The result
The same command, in turn, on 906410b and on these changes. Others lie between the two.

| | Before | After |
|---|---|---|
| Thousands a second | 107, 129, 93 | 206, 172, 197 |
| CPU µs an object, in all processes | 27.6, 24.3, 29.5 | 25.3, 25.7, 26.1 |

That is 1.8 times, by the medians. One run at full size, on 6b074dc, gave only 157,000, and has no partner. The same gain on the EPYC would pass the goal, but it has not been run there, and here **the goal is
missed**. What is left is even: the node's bookkeeping takes 3 µs an object, and so do the worker's hashing, copying and Python.
