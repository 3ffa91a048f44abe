# Runs behind the performance page

[Performance](../../docs/performance.md) shows one commit. This page has the runs that prepared those figures, and the figures of earlier commits that the documents once showed.
Unless it says otherwise, each series ran on a fresh virtual machine with 32 AMD EPYC cores.

## Version 3.0 against its goals
**At d3eccc58, with the defaults, the warm run and the waves meet their goals, and the cold run misses its own.** [`bench/results`](../../bench/results) has every run, with a seed that nothing was tuned on. A figure is the median of three, with the worst in brackets.

| | Goal | Measured | Verdict |
|---|--:|--:|---|
| `dense` cold, over the wire limit | 1.2 | 1.32 (1.59) | Missed |
| `dense` warm | 1.35 | 1.31 (1.33) | **Met** |
| The same as a shuffle | 1.35 | 1.26 (2.20) | **Met**, but not by the worst run |
| `crumbs` as a shuffle, over `crumbs` | 0.33 | 0.36 (0.37) | Missed |
| Added by a silent rack among 40 nodes, s | 2 | 0.37 (0.54) | **Met** |
| Added by a tenth with notice, s | 2 | 0.08 (0.19) | **Met** |
| Added by a silent rack among 600 nodes, s | 2 | 1.51 | Met in the only run for which there was time |

Version 2.1 took turns with each run of `dense`, `crumbs` and `cohort`. The worst cold `dense` was this version's first run on a new machine, and met 15 s of CPU steal time. Version 2.1's first met 22 s, and no other run over 11.
The slow shuffle of `dense`, 2.12 s against 1.21 twice, met only 3 s, and is not explained. We would have taken another machine if the builds had met 250 s of steal time, but the first was quiet.

### What left the manual, and why
**The manual now has only what was measured on the released code, three times.** It had mixed four commits, and its `dense` came from a benchmark that [kept most second copies on the producer](../dense-with-spread-copies.md).
We had half an hour of an idle machine after the code froze, where the old list of cases needed two hours. Keeping the old tables under their commits' names was the other choice, but a reader takes a table in the manual for the product's.
These are the figures that left, as the median and the worst.

At c067aef4, in clear text with one copy: `wide` took 10.3 (10.4) s, in 15 racks 10.9 (11.0), `swarm` 7.18 (7.42), `crumbs` 10.1 (10.4), `cohort` 3.16 (3.23) and `rack` warm 1.15 (1.21).
The pipeline example took 1.94 (2.59) s, and 3.37 (3.59) on Ray alone. Sixty nodes at 200 Mbit/s drew 1,000 objects each from one holder, by Zipf's law, in 1.11 (1.14) s.

| Gbit/s | Plasmid | Peers |
| --- | --: | --: |
| 3 GB between two nodes at 25 Gbit/s, and 5 for a connection | 23.5 (20.7) |  |
| 3 GB to each of three nodes at 100 Gbit/s, in all | 132 (123) |  |
| 3 GB between two uncapped nodes | 94.1 (87.3) | UCX 210 (191), Mooncake 126 (118) |
| The same, encrypted | 37.6 (37.2) |  |

| One object of 3 GB on one node | Plasmid |
| --- | --: |
| 32 workers get it at once, ms | 136 (194) |
| Their CPU time, over that of one worker's get | 0.80 (1.00) |
| Putting it, ms | 102 (104) |
| Sealing it as a draft, ms | 102 (111) |

| Thousands of objects a second | Plasmid | Peers |
| --- | --: | --: |
| Remote `get_many`, 1 KB | 640 (604) | Valkey 1,390 (1,210) |
| Remote `get_many`, 1 to 200 KB | 196 (187) |  |
| `scatter`, 1 KB | 582 (560) | Valkey 1,650 (1,620) |
| `scatter`, 1 to 200 KB | 131 (126) |  |
| Single remote `get`, 1 KB | 38.2 (37.1) | Valkey 58.1 (56.5) |
| Single local `get`, 1 KB | 321 (289) |  |

| `wave`: a tenth of 40 nodes go | Wait, s | Over a calm run | Later reads, over calm | Tasks failed |
| --- | --: | --: | --: | --: |
| A rack falls silent; objects have two copies | 3.50 (3.52) | 1.07 (1.12) | 1.06 (1.16) | 0 of 360 |
| The same, encrypted | 3.87 (4.08) | 1.02 (1.02) | 0.98 (1.14) | 0 of 360 |
| Machines get 30 s of notice; objects have one copy | 3.65 (3.69) | 1.00 (1.06) | 1.10 (1.33) | 0 of 360 |
| The same, encrypted | 3.96 (4.17) | 0.97 (1.10) | 1.04 (1.06) | 0 of 360 |

At f325b8f0 an uncapped pair moved 102 (81.5) Gbit/s in clear text, and UCX on about as many cores, with ten processes, 100 (85.4). At 7203773b, in single runs:

| `wave --writes`, with the defaults | Calm wait, s | Added, s | Slowest scatter, s | Failed calls | Runs |
| --- | --: | --: | --: | --: | --: |
| 40 nodes: a rack falls silent | 4.34 (4.34) | 0.46 (0.46) | 1.33 (1.33) | 0 | 1 |
| The same, with the leading catalog | 4.41 (4.41) | 1.12 (1.12) | 1.37 (1.37) | 0 | 1 |
| 40 nodes: a tenth get notice | 4.42 (4.42) | 0.73 (0.73) | 1.06 (1.06) | 0 | 1 |
| 600 nodes: a rack falls silent, with the leading catalog | 7.66 (7.66) | 4.82 (4.82) | 8.99 (8.99) | 0 | 1 |
| 1,000 nodes: a rack falls silent | 10.7 (10.7) | 6.04 (6.04) | 9.35 (9.35) | 0 | 1 |
| 1,000 nodes: a tenth get notice | 10.3 (10.3) | 1.92 (1.92) | 3.77 (3.77) | 0 | 1 |

### A rehearsal, and the peers
One run each at 773a9b69, with the defaults and with almost no steal time: `dense` 1.97 s, warm 1.23, in clear text 1.48, `crumbs` 12.0, `cohort` 4.42, `rack` 3.83, `wide` 12.2 and `swarm` 12.2. The silent wave added 0.64 s, and that with notice 0.13.

**A second machine was too busy to be fair to anybody.** Its host withheld 914 and 307 CPU s during Ray's two runs of `dense`, which took 92.4 and 68.2 s, and 1,285 s during a silent wave on 600 nodes, which added 8.5 s to 14.6.
The shuffle took 6.87 and 6.39 s on Ray Data there, and 3.84 and 3.34 on Dask. So the manual keeps the peers' earlier runs, which are faster: [the shuffle's](../shuffles.md#against-the-main-job-and-against-others), and the best three of Ray's seven. Its other two took 54.0 and 64.1 s.

## Version 2.0 against its goals, at c067aef4
**Four goals are met, and the others missed.** Only a put of 3 GB is slower than at e183981d, by less than the runs' spread. But `rack` takes 1.56 CPU s for each GB where it took 1.16. `bench/results` at 75cb22ab has every run.
A figure is the median of three runs with a new seed, and the worst is in brackets. Rows marked \* have two runs, since time ran out. Later commits changed the failure detector and fixed bugs, and were not measured.

| Time over the wire limit, unless stated | Goal | Measured | Verdict |
|---|--:|--:|---|
| `dense` cold | 1.2 | 1.21 (1.26) | Missed |
| `dense` warm | 1.35 | 1.19 (1.21) | **Met** |
| `rack` cold | 1.06 | 1.10 (1.11) | Missed |
| `rack` warm | 1.15 | 1.21 (1.27) | Missed |
| `wide`\* | 1.12 | 1.20 (1.21) | Missed |
| `wide` in 15 racks\* | 1.2 | 1.26 (1.28) | Missed |
| `swarm`\* | 1.3 | 1.63 (1.69) | Missed |
| `rack`, encrypted | 1.15 | 1.87 (2.13) | Missed |
| `crumbs`\*, over bare TCP | 1.7 | about 3.5 (3.7) | Missed |
| `cohort`, over e183981d | 0.6 | 0.93 (0.95) | Missed |
| 3 GB at 25 Gbit/s, and 5 for a connection | 1.15 | 1.07 (1.21) | **Met**, but not by the worst run |
| 3 GB to three nodes at 100 Gbit/s | 1.4 | 2.27 (2.43) | Missed |
| An uncapped pair, as a share of six bare streams | 0.8 | 0.63 (0.58) | Missed |
| The same, encrypted | 0.8 | 0.56 (0.55) | Missed |
| CPU for 32 gets of a resident index, over that for one | 3 | 0.80 (1.00) | **Met** |
| Sealing 3 GB, over a put | 2 | 1.00 (1.07) | **Met** |
| Remote `get_many` of 1 KB, rate over e183981d | 5 | 1.59 (1.49) | Missed |
| The same of 1 to 200 KB | 2 | 1.81 (1.73) | Missed |
| `scatter` of 1 to 200 KB, likewise | 3 | 1.60 (1.54) | Missed |
| Single local gets, likewise | 3 | 2.92 (2.63) | Missed |

The floors are throwaway programs. Six bare streams that hash each block took turns with these runs: 22.1, 14.8 and 18.8 GB/s, and 7.95, 8.75 and 8.44 with the same OpenSSL 3.0.
The floor under `crumbs`, 2.85 s, is from an earlier day and another machine. [Fast links](../fast-links.md) and [small objects](../small-objects.md) say what bounds the misses.

The first version's host was busier: its three rounds met 130, 94 and 84 s of CPU steal time, mostly in `wide`. Ray's slowest run of `dense` met 219 s.

### Tuning UCX, Mooncake and Valkey
**Our first script made UCX look slower than Plasmid.** It used threads, the default segment size and the machine's default congestion control, BBR. These are single runs on 32 cores.

| Peer | Setting | Result |
|---|---|---|
| UCX, Gbit/s | 6, 8 and 14 threads, as in the first script | 32, 39, 57 |
| | 6, 8 and 14 pairs of processes, segments of 256 KiB, Reno | 117, 159, **236** |
| Mooncake, Gbit/s | 4, 8 and 16 threads and connections | 77, 101, **126** |
| Valkey, thousands a second in `MSET`, `MGET` and `GET` | **One I/O thread** | 1,245, 1,445, 57 |
| | Four | 1,042, 1,540, 56 |

On ten cores, the segments alone took five pairs of UCX from 46 to 204 Gbit/s. Larger slices gained Mooncake nothing. Both were still gaining with more cores.

## The published runs, at e5dea2e
These were version 1.0's figures, and `bench/results` at e183981d has them. The machine's memory was touched once beforehand, since a new virtual machine's first runs had been slow. Each round ran as two commands, with
the cases up to `mpi-10g` in the first. CPU steal time, summed over the cores, was 19 and 46 s in the first round, 50 and 67 s in the second, and 240 and 56 s in the third. The third round has most of the worst runs.

## c6586bb against e5dea2e
**`rack` is unchanged. `wide` has become about 7% slower, and its nodes use 38% more CPU time.** We have not found which change did that. The commits took turns, each under its own harness.

    sudo .venv/bin/plasmid bench job --profile rack --mode cold --runs 1    # and then wide

| Figure, in the order of the runs | c6586bb | e5dea2e |
|---|---|---|
| `rack`, seconds | 2.88, 2.86, 2.82 | 2.84, 2.85, 2.89 |
| `rack`, time / wire limit | 1.10, 1.09, 1.07 | 1.09, 1.09, 1.10 |
| `rack`, nodes' CPU s | 46.6, 47.3, 47.4 | 45.2, 45.2, 46.2 |
| `wide`, seconds | 9.99, 10.04, 10.22 | 10.36, 10.64, 16.55 |
| `wide`, time / wire limit | 1.16, 1.16, 1.19 | 1.20, 1.24, 1.92 |
| `wide`, nodes' CPU s | 164, 166, 168 | 229, 230, 282 |
| CPU steal time during both, summed over the cores, s | 0, 3, 45 | 41, 17, 188 |

The outlier (1.92) coincided with four times the steal time of any other run.

## e5dea2e against 41f640a
41f640a adds [the limit on a connection's payload](../failure-detector.md#a-connection-holds-at-most-two-ticks-of-payload). These are interleaved runs of `plasmid bench job --runs 1 --seed 1`, as the time over the wire limit.
The host was busy: the cores waited for 213, 3 and 54 s in all in the runs of e5dea2e, and for 51, 83 and 228 s in those of 41f640a. A cost of a few percent would not show.

| | e5dea2e | 41f640a |
|---|---|---|
| `rack` cold | 1.29, 1.12, 1.11 | 1.48, 1.09, 1.11 |
| `rack` warm | 1.87, 1.12, 1.13 | 1.15, 1.18, 1.13 |
| `wide` cold | 1.47, 1.22, 1.29 | 1.28, 1.25, 1.86 |

## Two rehearsals
Each case ran once, on a machine whose memory had not been touched before. The first six cases at 2cedfad met 260 s of steal time. A line is in the form of `bench/results`.

At add3ed6, with MPI's ranks unbound:

    rack s=2.863 limit=2.62 cpu=1.048
    rack-warm s=1.089 limit=0.9543 cpu=3.172
    wide s=10.95 limit=8.618 cpu=5.517
    wide-warm s=3.306 limit=2.436 cpu=29.67
    swarm s=7.823 limit=4.396 cpu=4.956
    crumbs s=9.97 cpu=24.61
    racks s=11.24 limit=8.618 cpu=5.333
    racks-hidden s=28.13 limit=8.618 cpu=8.418
    slow-links s=9.489 limit=8.574 cpu=4.799
    fast-links s=1.301 limit=0.6491 tcp=0.7535
    rack-encrypted s=6.69 limit=2.62 cpu=3.743
    wide-encrypted s=17.24 limit=8.618 cpu=10.33
    shared 10KB=1.162 30KB=1.098 300KB=1.038 20MB=1.026
    all-to-all 10KB=1.522 30KB=1.287 300KB=1.266 20MB=1.259
    freeze-relay s=2.548 limit=2.4 faulty=2.638
    cut-rack s=2.382 limit=2.118 faulty=2.398
    cut-holder s=0.2061 faulty=0.6855
    kill-holder s=0.2176 error=0.6134
    datasets s=9.933 limit=7.68 warm=0.06276
    incast peak=1.362e+07 budget=6.711e+07
    scatter made=3.116e+05 freed=2.421e+06
    bystander p50=1.269 p99=4.049
    ray-10g s=2.598 limit=2.4 ray=26.54
    dask-10g s=33.33 s+=2.671
    replicate-10g s=19.68 s+=7.668
    mpi-small s=0.015 limit=0.0024 default=0.01021 tuned=0.01137
    ray-job s=2.875 limit=2.62 ray=35.57
    dask-programs chain=0.8183 chain+=0.7979 in_place=0.4789 in_place+=0.55 bag=0.3048 bag+=0.3199 reduce=0.5434 reduce+=0.5286 stencil=0.6709 stencil+=0.6586 transpose=0.2859 transpose+=0.3076 rechunk=1.004 rechunk+=0.7714 tiny=3.835 tiny+=3.714
    calls put=0.0004242 put+=4.278e-05 local=0.0002122 local+=4.27e-05 remote=0.003214 remote+=0.0001892 hot_put=0.0006705 hot_put+=1.614e-05 hot_local=0.0001449 hot_local+=1.626e-05 hot_remote=0.003297 hot_remote+=8.486e-05 put_many=2.815 put_many+=0.005658 get_many=2.99 get_many+=0.02021 release=9.401e-05 release+=0.001514 large=0.05782 large+=0.03684

At 2cedfad:

    rack s=3.021 limit=2.62 cpu=1.02
    rack-warm s=1.124 limit=0.9543 cpu=3.195
    wide s=12.34 limit=8.618 cpu=4.91
    swarm s=11.04 limit=4.396 cpu=5.381
    crumbs s=9.657 cpu=23.89
    racks s=11.07 limit=8.618 cpu=5.131
    racks-hidden s=27.69 limit=8.618 cpu=7.126
    slow-links s=9.221 limit=8.574 cpu=4.14
    fast-links s=1.075 limit=0.6491 tcp=0.7747
    rack-encrypted s=8.583 limit=2.62 cpu=4.732
    wide-encrypted s=16.33 limit=8.618 cpu=10.02
    shared 10KB=1.175 30KB=1.083 300KB=1.047 20MB=1.035
    all-to-all 10KB=1.613 30KB=1.312 300KB=1.19 20MB=1.229
    freeze-relay s=2.519 limit=2.4 faulty=2.693
    cut-rack s=2.359 limit=2.118 faulty=2.368
    cut-holder s=0.1784 faulty=0.6826
    kill-holder s=0.2056 error=0.6157
    datasets s=9.887 limit=7.68 warm=0.06067
    incast peak=1.311e+07 budget=6.711e+07
    scatter made=3.138e+05 freed=3.095e+06
    bystander p50=1.306 p99=4.458
    mpi-10g s=2.534 limit=2.4 default=7.078 tuned=4.468
    ray-10g s=2.488 limit=2.4 ray=28.6
    dask-10g s=32.34 s+=2.686
    replicate-10g s=17.1 s+=7.761
    mpi-1g s=2.512 limit=2.4 default=6.833 tuned=2.428
    ray-1g s=2.476 limit=2.4 ray=53.11
    dask-1g s=31.46 s+=2.521
    replicate-1g s=19.41 s+=7.465
    mpi-small s=0.01314 limit=0.0024 default=0.008996 tuned=0.009141
    ray-job s=2.881 limit=2.62 ray=31.74
    dask-programs chain=0.749 chain+=0.683 in_place=0.4883 in_place+=0.4864 bag=0.2605 bag+=0.255 reduce=0.4803 reduce+=0.4491 stencil=0.5639 stencil+=0.574 transpose=0.2833 transpose+=0.254 rechunk=0.8261 rechunk+=0.7976 tiny=3.529 tiny+=3.468
    calls put=0.0003952 put+=4.492e-05 local=0.0002138 local+=5.826e-05 remote=0.002886 remote+=0.0001786 hot_put=0.0005934 hot_put+=9.608e-06 hot_local=0.0001461 hot_local+=1.471e-05 hot_remote=0.003051 hot_remote+=6.594e-05 put_many=2.528 put_many+=0.004582 get_many=2.668 get_many+=0.01277 release=8.76e-05 release+=0.0005393 large=0.05157 large+=0.03564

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
