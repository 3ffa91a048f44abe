# Runs of 2027-01-05

Every run of two series, each on a fresh machine with 32 AMD EPYC cores that ran nothing else. Since c6586bb, racks, shared gathers and
failover are no longer far from the wire limit. **The jobs that are bound by CPU became slower: `swarm` by 14% and `crumbs` by 24%.** Encryption misses its goal.

Commands follow `sudo .venv/bin/plasmid bench`, and `job` stands for `job --mode cold --runs 1 --profile`.
A figure without a unit is the time over the [wire limit](../../docs/benchmarks.md#the-number). Runs are listed in their order.

## c6586bb against ebf0812

The commits took turns, both under the harness of ebf0812 (`--build DIR`). Only `rack` had a third run of ebf0812.

| Command | c6586bb | ebf0812 | CPU s/GB, c6586bb | CPU s/GB, ebf0812 |
|---|---|---|---|---|
| `job rack` | 1.13, 1.10, 1.08 | 1.09, 1.12, 1.11 | 1.06, 1.06, 1.03 | 0.99, 1.02, 1.01 |
| `job wide` | 1.23, 1.18, 1.16 | 1.17, 1.22 | 4.47, 4.07, 4.09 | 4.78, 5.04 |
| `job swarm` | 1.47, 1.46, 1.40 | 1.68, 1.64 | 4.05, 4.02, 3.83 | 4.99, 5.14 |
| `job crumbs` | 7.51, 7.95, 7.04 s | 9.25, 9.38 s | 18.54, 19.49, 17.50 | 23.11, 23.46 |
| `job wide --nodes 200 --slow-links 0.01` | 1.10, 1.13, 1.14 | 1.08, 1.13 | 4.20, 4.30, 4.73 | 4.75, 5.34 |

In `swarm` the index is what arrives later. The last task had its arguments after 2.78 and 2.96 s, where c6586bb took 3.71 to 4.16 s.

## 7309ff2 alone

The runs marked † came after the machine began to stall, for a reason that was not found. In that period bare TCP took 4.23 times the wire limit,
against 1.11 before, and the all-to-all command took 121 s, against 16 s. No old code ran in this series, so it gives no interleaved comparison.

| Command | Figure | Runs | Goal |
|---|---|---|---|
| `job wide --racks 15 --labels` | Over the limit | 1.36 (the machine's first run), 1.25 | |
| | Bytes on uplinks, over the least possible | 224%, 206% | |
| `job wide --racks 15` | Over the limit | 1.31, 1.23 | |
| | Bytes on uplinks | 269%, 246% | |
| `job wide --racks 15 --addresses shuffled` | Over the limit | 3.15 | |
| | Bytes on uplinks | 765% | |
| `job rack --arguments 0 --fault freeze-relay` | Later than the clean run by | 0.11, 0.21 s | 0.4 s |
| `job rack --arguments 0 --fault cut-relay` | Later by | 0.22 s, -0.44 s † | 0.4 s |
| | The clean run | 2.53 s, 8.76 s † | |
| `gather --pattern arguments --copies 2 --faults cut-holder` | Later by; all 60,000 reads succeeded | 0.50 s, 0.50 s † | 0.5 s |
| `gather --pattern arguments --faults kill-holder` | Last error after; every error was `ObjectLost` | 0.62 s, 0.61 s † | 1 s |
| `gather --pattern all-to-all` | Objects of 30 KB | 1.26, 1.41 † | |
| | 300 KB | 1.08, 1.11 † | |
| | 20 MB | 1.18, 1.35 † | |
| `job rack --nodes 12 --encrypt` | Over the limit (CPU s/GB) | 1.67 (3.56), 1.62 (3.61) † | 1.25 |
| The same with `--threads 2` | | 1.69 (2.92), 2.96 (4.22) † | 1.25 |
| The same with `--threads 3` | | 1.50 (3.33), 1.62 (3.43) † | 1.25 |
| `job rack --nodes 8 --rate 40Gbit --against tcp` | Plasmid | 1.64, 1.67 † | |
| | Bare TCP | 1.11, 4.23 † | |
| `gather --sizes 10KB 30KB 200KB 300KB 1MB` | One run of each size | 1.42, 1.09, 1.04, 1.04, 1.03 † | |
| `gather --nodes 200 --rate 200Mbit --bytes 24MB --sizes 30KB 300KB 2MB` | One run of each size | 1.20, 1.20, 1.21 † | |
| `overload` | `crowd` | 144,000 reads, no error, 5.96 s † | No error |
| | `outbox` | The owner's node grew by 0.00 MB † | 16 MB |
| | `lost-holder` | 240,000 `ObjectLost` in 0.66 s † | No other error |
| | `waiting` | No result: the command was stopped after 90 s, 14 s into this case's hazard † | |

There was no third round, and no run of `--against mpi`, `job wide --encrypt` or `--fault cut-rack`.
On a busy machine, a later `overload --cases waiting` ran to its end: 5,008 reads a second as the control, and 8,856 with the hazard.

## d6b3120 alone

A third series, on another fresh machine. The three comparisons with Open MPI 4.1.4 are one run each, of the broadcast alone.

| Command | Plasmid | MPI, default | MPI, pipeline |
|---|---|---|---|
| `job rack --against mpi` | 1.08 | 3.11 | 2.20 |
| The same with `--scale 0.5 --racks 3` | 1.38 | 5.64 | 2.26 |
| The same with `--scale 0.5 --slow-links 0.05` | 1.10 | 8.30 | 4.04 |

The pipeline took 1.40 in an earlier flat run, so 2.20 may understate it. In racks, its uplinks carried the least possible, and Plasmid's 2.85 times that.

| Command | Runs |
|---|---|
| `job rack`, three runs | Median and worst 1.11 |
| `job wide --nodes 120 --scale 0.25 --racks 6 --fault cut-rack` | 0.03 s later than the clean run |
| `gather --pattern all-to-all`, 30 KB | 1.42, 1.34, 1.31 |
| The same, 300 KB | 1.15, 1.34, 1.14 |
| The same, 20 MB | 1.20, 1.31, 1.26 |
| `overload --cases waiting` | 16,126 reads a second, and 15,149 beside a waiting gather |

## The baseline, 8195d46, against d6b3120

The commits took turns on a machine whose host was noisy, which may flatter the gain. `wide` took longer here than in the first series.

| Command | 8195d46 | d6b3120 |
|---|---|---|
| `job rack` | 1.17, 1.52, 1.30 | 1.09, 1.14, 1.10 |
| `job wide` | 1.36, 1.50, 1.56 | 1.24, 1.28, 1.32 |
| `job wide --nodes 200 --slow-links 0.01` | 1.18, 1.19, 1.15 | 1.12, 1.10, 1.10 |
