# Runs behind the performance page

[Performance](../../docs/performance.md) shows one commit. This page has the runs that prepared those figures, and the figures of earlier commits that the documents once showed.
Unless it says otherwise, each series ran on a fresh virtual machine with 32 AMD EPYC cores.

## Tuning Open MPI
**At 10 Gbit/s no setting brought Open MPI 4.1.4 near the wire limit. At 1 Gbit/s its pipeline is all but perfect.** We suspect the test network: a rank has one thread, which here also does the kernel's
work for the bridge and the receiver. So the documents show both rates, each with its best segment, and a rank now has a core of its own. Figures are the time over the wire limit for one broadcast to 15 ranks.

| Algorithm, segment and other settings | 1.5 GB at 10 Gbit/s, unbound | 1 GB at 10 Gbit/s, bound to every second core | 100 MB at 1 Gbit/s, bound likewise |
|---|---|---|---|
| Default | 3.16 | 3.09 | 2.86 |
| Scatter and ring | 3.00 | 2.78 | |
| Split tree, 256 KiB | 2.61 | | |
| Pipeline, 32 KiB | 5.29, 43.05 | 10.17 | 1.01 (unbound: 1.02) |
| 60 KiB | 11.89 | 52.13 | 1.01 |
| 128 KiB | | 2.63 | 1.02 |
| 256 KiB | 2.30, 2.31 | 2.08, 2.10, 2.10 (unbound: 2.13, 2.25; on the first 16 cores: 2.22) | 1.06 (unbound: 1.08) |
| 512 KiB | | 1.87 | |
| 1 MiB | 2.03 | 1.75, 1.92 (unbound: 1.90; **on the first 16 cores: 1.54**; on two cores each: 1.84) | 1.20 |
| 4 MiB | 2.33 | | |
| 128 KiB, sent eagerly | 3.74 | 7.28 | |
| 256 KiB, sent eagerly | 2.77, 2.53 | 2.73 (with 4 MiB socket buffers: 2.56) | 1.03 |
| 1 MiB, sent eagerly | 2.29 | 2.08 | |
| 256 KiB and 1 MiB, with 4 MiB socket buffers | | 2.10 and 1.87 | |
| 1 MiB, on four connections | | 1.97 | |
| 256 KiB, 1 MiB, and 256 KiB eagerly, with a progress thread on a second core | | 3.24, 2.13 and 1.68 | |

Most bound runs also had `mpi_yield_when_idle` off, which changed nothing (2.08 against 2.10).

## `wide` at several sizes, at 23ee675
    sudo .venv/bin/plasmid bench job --profile wide --nodes 18 --against ray

| Nodes | System | Mode | Seconds | Time / wire limit | CPU s/GB |
|---|---|---|---|---|---|
| 7 | Plasmid | cold | 8.468 | 1.019 | 1.471 |
| 7 | Plasmid | warm | 1.932 | 1.041 | 6.894 |
| 7 | Ray | cold | 46.732 | 5.624 | 22.774 |
| 7 | Ray | warm | 2.375 | 1.279 | 121.508 |
| 18 | Plasmid | cold | 9.097 | 1.079 | 1.798 |
| 18 | Ray | cold | 158.477 | 18.79 | 46.133 |
| 18 | Plasmid | cold | 9.481 | 1.124 | 1.388 |
| 18 | Plasmid | warm | 3.269 | 1.046 | 9.782 |
| 60 | Plasmid | cold | 9.55 | 1.124 | 1.84 |
| 60 | Plasmid | warm | 2.862 | 1.102 | 11.174 |
| 200 | Plasmid | cold | 10.125 | 1.174 | 2.473 |
| 200 | Plasmid | warm | 2.771 | 1.125 | 14.884 |
| 600 | Plasmid | cold | 10.122 | 1.174 | 3.482 |
| 600 | Plasmid | warm | 3.094 | 1.198 | 20.77 |

In `plasmid bench broadcast --workers 1` at the same commit, 48 MB reached 500 nodes at 100 Mbit/s in 4.48 s. The source sent 1.16 times the size, and each node received 1.01 times.

## Small objects, at aca120a and 6b074dc
These figures predate shared swarms and the [removal](../removals.md) of the threads that sent a wide scatter. They are from two idle virtual machines
with 32 cores, and **the columns cannot be compared**. On the Xeon, the code of the EPYC's column (as of 906410b) takes 1.7 times as long for `crumbs`, and three times as long to scatter.
Where a figure has another in brackets, they are the median and the worst of three runs; the rest ran once. The journal has every run of [the first](baseline.md#small-objects-on-aca120a).

| | Goal | aca120a, EPYC | 6b074dc, Xeon |
|---|---|---|---|
| Objects scattered a second | 500,000 | **343,000 (306,000)** | **157,000** |
| Objects freed a second | more than are made | 3.6 (3.5) million | 1.3 million |
| Longest wait of a bystander meanwhile | | 13 (24) ms | 31 ms |
| CPU an object, over that for a tenth as many | 1.3 | 0.94 (1.03) | 1.23 |
| `crumbs` | 6 s | **7.6 (7.9) s** | **12.5 (12.7) s** |
| Bytes an object | 256 | 238, of which 170 in the node | 231, of which 161\* |
| Longest call while tables grow | 50 ms | 26 ms; but an earlier commit took 141 ms on a busy machine | **90 ms**\* |
| Longest wait of a bystander then, and at the owner's end | 50 ms | 11 and 17 ms | **56** and 29 ms\* |
| A gather over its wire limit | 1.3 | 1.06 (1.06) | **1.35** |
| Cores that 600 idle nodes keep busy | 1 | 0.69 | not run |
| The holder's share of popular bytes | 10% | 5.0% (5.0%) | 5.1% |
| 99th percentile of a small get beside `rack` | 5 ms | 4.1 (4.6) ms | **5.5 ms** |
| A small job behind `rack`, over its time alone | 3 | 2.0 (2.0) | 2.1 |
| `rack` meanwhile, over its wire limit | | 1.10 (1.11) | 1.42 |

\* With `--scale 0.12`, beside three or so busy cores. 906410b gave 102 ms for the longest call, and 56 and 36 for the bystander. A run at full size
was stopped after two minutes. Two more runs each, in turn on the idle Xeon, gave a longest call of **74** and 37 ms on 07c867d, for 87 and 57 on 906410b,
and a median of 15 and 12 ms for 17 and 21.

The bold ones miss their goals. On the EPYC, a260f87 took 6.94 s for `crumbs`, in one run. Side by side on the Xeon, a scatter has become [1.8 times as fast](io-threads.md), and `crumbs`
[no faster](small-objects.md). The gather and the small get were not run side by side, so we do not know that the machine alone is to blame.

### One call
    .venv/bin/plasmid bench calls --runs 3 --threads --workers --against ray

Objects of 1 KB through Python, on 41f7ff7 and Ray 2.61.0, on a busy 32-core Xeon virtual machine. Ray ran once.

| | Plasmid | Ray | Times faster | Goal |
|---|---|---|---|---|
| `put` | 8.0 µs | 371 µs | 47 | 20 |
| local `get` | 6.8 µs | 91 µs | 13 | 4 |
| remote `get` | 37 µs | 2.4 ms | 65 | 20 |
| `put_many` of 20,000 | 15 ms | 6.1 s | 395 | 100 |
| remote `get_many` of 20,000 | 40 ms | 9.3 s | 230 | 100 |
| releasing those 20,000 views | 5.1 ms | 1.5 ms | 0.3 | |

Those calls follow each other at once. After a pause of 2 ms, in which the processors fall asleep, the first three take 53, 49 and 130 µs,
which is 6.6, 2.8 and 20 times faster than Ray's.

On one node, 1, 4 and 64 workers put 124,000, 246,000 and 242,000 objects a second, and get 153,000, 325,000 and 305,000. One thread of the node
answers every call, so a program that needs more should use `put_many` and `get_many`.
