# Runs against the baseline

These belong to [the record on the benchmark](../benchmark-harness.md), newest first. [Later runs](2027-01-05.md) have their own page.

Speed is measured against **8195d46**, the first commit on which all five profiles of the main job
complete. The earlier c2ba8de failed `crumbs` with a false `ObjectLost`.

    make
    for profile in demo rack wide swarm crumbs; do
        sudo .venv/bin/plasmid bench job --profile $profile --runs 1 --seed 1
    done

The machine was a virtual one with 32 AMD EPYC cores and 128 GB, and ran nothing else. The loop ran
three times for each commit, interleaved, the baseline first. Every run completed and every byte was
checked. [Benchmarks](../../docs/benchmarks.md#the-number) explains the columns. Under "Every run",
a cell has the three runs in the order in which they ran, with the median in bold.

## aca120a against the baseline

`demo` was left out of these loops. In every case but `rack` warm, the slowest run of aca120a beats
the baseline's fastest. On `rack` warm its fastest is a little slower than the baseline's slowest.

**Three cases are worse than on a1656d4**: `swarm` cold (1.44 for 1.35), `--jobs 8` (1.30 for 1.21)
and `--stagger` (1.48 for a single 1.39). Only for `--jobs 8` do the two sets of runs overlap.
The two commits were not interleaved, and the baseline too was slower this time, by 9% on `swarm` cold
and 5% on `wide` cold. So the machine may explain it. But on
[real machines](real-machines.md#three-commits-interleaved) the broadcast did get slower.

CPU steal time, summed over the cores, was 14, 29 and 32 s in the baseline's
loops, and 3, 6 and 13 s in those of aca120a, beside 1,700 to 2,600 s of work.

### Medians

| Profile | Wire limit, s | 8195d46, s | aca120a, s | 8195d46, time / wire limit | aca120a, time / wire limit |
|---|---|---|---|---|---|
| `rack` cold | 2.62 | 3.18 | 2.98 | 1.21 | 1.14 |
| `rack` warm | 0.95 | 1.04 | 1.06 | 1.09 | 1.11 |
| `wide` cold | 8.62 | 12.43 | 10.00 | 1.44 | 1.16 |
| `wide` warm | 2.58 | 3.30 | 3.08 | 1.28 | 1.19 |
| `swarm` cold | 4.36 | 9.70 | 6.30 | 2.22 | 1.44 |
| `swarm` warm | 1.31 | 2.58 | 1.98 | 1.97 | 1.50 |
| `crumbs` cold | - | 8.96 | 7.56 | - | - |

### Every run

#### 8195d46, the baseline

| Profile | Seconds | Time / wire limit | CPU s/GB | p50 wait | p99 wait | Peak GB |
|---|---|---|---|---|---|---|
| `rack` cold | 3.19, 3.13, **3.18** | 1.22, 1.20, **1.21** | 1.06, **1.06**, 1.06 | 2.90, **2.93**, 2.94 | **3.17**, 3.11, 3.18 | 58.03, 58.05, **58.04** |
| `rack` warm | **1.04**, 1.04, 1.04 | **1.09**, 1.09, 1.09 | **2.91**, 2.89, 2.92 | **1.04**, 1.04, 1.04 | **1.04**, 1.04, 1.04 | 57.78, 57.48, **57.65** |
| `wide` cold | **12.43**, 12.44, 11.94 | **1.44**, 1.44, 1.39 | 6.69, 6.41, **6.60** | 11.53, 11.11, **11.29** | 12.17, **11.87**, 11.83 | 75.86, 75.59, **75.72** |
| `wide` warm | 3.24, **3.30**, 3.34 | 1.25, **1.28**, 1.29 | 26.64, **28.23**, 28.34 | 3.01, **3.08**, 3.17 | 3.21, **3.23**, 3.31 | 75.83, 75.78, **75.82** |
| `swarm` cold | 8.88, 9.97, **9.70** | 2.04, 2.29, **2.22** | 6.00, 6.43, **6.20** | 8.23, 8.81, **8.69** | 8.73, 9.48, **9.25** | 69.90, **69.90**, 69.87 |
| `swarm` warm | 2.39, **2.58**, 2.58 | 1.82, **1.97**, 1.97 | 31.31, 34.99, **34.44** | 2.26, **2.41**, 2.44 | 2.36, **2.52**, 2.53 | 70.10, **70.06**, 70.05 |
| `crumbs` cold | 8.62, **8.96**, 9.14 | - | 21.51, **22.27**, 22.73 | 8.59, **8.94**, 9.08 | 8.62, **8.96**, 9.14 | 63.41, **63.39**, 63.37 |

#### aca120a

| Profile | Seconds | Time / wire limit | CPU s/GB | p50 wait | p99 wait | Peak GB |
|---|---|---|---|---|---|---|
| `rack` cold | 2.91, **2.98**, 2.98 | 1.11, **1.14**, 1.14 | 1.05, **1.06**, 1.07 | 2.84, 2.87, **2.87** | 2.90, 2.98, **2.98** | **57.97**, 57.96, 57.99 |
| `rack` warm | 1.04, 1.08, **1.06** | 1.09, 1.13, **1.11** | 2.91, **3.12**, 3.12 | 1.04, 1.08, **1.06** | 1.04, 1.08, **1.06** | 57.21, **57.28**, 57.38 |
| `wide` cold | **10.00**, 9.81, 10.19 | **1.16**, 1.14, 1.18 | 3.54, **3.58**, 3.63 | **9.98**, 9.79, 10.14 | **9.99**, 9.80, 10.17 | 76.07, 76.03, **76.05** |
| `wide` warm | **3.08**, 3.01, 3.08 | **1.19**, 1.16, 1.19 | 23.37, **24.77**, 25.04 | 2.80, **2.85**, 2.87 | 2.95, **2.98**, 3.01 | 76.08, **76.05**, 76.03 |
| `swarm` cold | 6.19, 6.42, **6.30** | 1.42, 1.47, **1.44** | 3.92, **4.08**, 4.18 | 6.17, 6.39, **6.28** | 6.18, 6.41, **6.29** | 70.45, **70.45**, 70.47 |
| `swarm` warm | 1.92, **1.98**, 2.05 | 1.46, **1.50**, 1.56 | 25.63, **26.78**, 28.46 | 1.77, **1.84**, 1.90 | 1.88, **1.93**, 2.00 | 70.28, **70.24**, 70.24 |
| `crumbs` cold | 7.37, **7.56**, 7.91 | - | 18.39, **18.81**, 19.66 | 7.21, **7.49**, 7.76 | 7.36, **7.56**, 7.91 | 64.67, **64.68**, 64.73 |

### Variations, on aca120a alone

    sudo .venv/bin/plasmid bench job --profile PROFILE --runs 1 --seed 1 OPTION

| Profile | Seconds | Time / wire limit | CPU s/GB | p50 wait | p99 wait | Peak GB |
|---|---|---|---|---|---|---|
| `wide --jobs 8` cold | 12.26, 11.08, **11.20** | 1.42, 1.28, **1.30** | 4.46, **4.43**, 4.10 | 10.73, 9.90, **9.99** | 11.87, 10.51, **10.56** | 92.76, **92.56**, 91.65 |
| `wide --stagger` cold | 25.45, 25.40, **25.43** | 1.51, 1.47, **1.48** | 4.73, 5.06, **4.85** | **8.37**, 8.36, 8.40 | 12.16, **11.97**, 11.89 | 76.04, **76.03**, 76.00 |
| `rack --rate 25Gbit` cold | **2.28**, 2.31, 2.13 | **2.17**, 2.20, 2.03 | **0.91**, 0.91, 0.84 | **2.09**, 2.20, 2.01 | **2.27**, 2.31, 2.12 | 57.54, 57.28, **57.42** |
| `rack --rate 25Gbit` warm | 0.75, 0.82, **0.77** | 1.97, 2.15, **2.02** | 2.56, **2.54**, 2.53 | 0.75, 0.82, **0.77** | 0.75, 0.82, **0.77** | 57.22, **57.14**, 57.07 |

A mistake in how we kept the output lost three earlier runs of `--jobs 8` altogether, unseen. Of
`wide --slow-links 0.01` cold it left only the phases: the last healthy task was done at 10.11,
9.96 and **10.02** s, which is 1.17, 1.16 and **1.16** times the limit of 8.62 s.

### Small objects, on aca120a

    sudo .venv/bin/plasmid bench waits
    .venv/bin/plasmid bench objects

| Case | Figure | Every run |
|---|---|---|
| `gather` | median round, ms | 128.4, **128.0**, 126.7 |
| | over its limit: the median round; the worst | 1.06, **1.06**, 1.06; **1.08**, 1.08, 1.07 |
| `popular` | seconds | **1.98**, 2.05, 1.91 |
| | the holder's share, % | **4.98**, 5.01, 4.93 |
| `busy` | a get's p50, ms | 1.32, **1.33**, 1.35 |
| | its p99 | **4.15**, 4.60, 3.88 |
| | the small job alone, ms | **70.1**, 71.4, 69.9 |
| | behind `rack`, over that | 2.04, **2.01**, 1.85 |
| | `rack` over its limit | 1.10, **1.10**, 1.11 |
| `scatter` | thousands scattered a second | 306, 349, **343** |
| | millions freed a second | 3.48, **3.58**, 3.84 |
| | CPU µs an object | 10.51, **9.66**, 9.52 |
| | the same for a tenth as many | 10.16, **10.31**, 10.38 |
| | a bystander's longest wait in the free, ms | 24.5, 10.8, **13.0** |
| `tables` | bytes an object; of them in nodes | 238; 170 |
| | median call; longest, ms | 8.9; 25.7 |
| | a bystander's longest wait while they grow; at the owner's end, ms | 10.7; 17.2 |
| `idle` | cores busy; of them in nodes and workers | 0.69; 0.59 |

    .venv/bin/plasmid bench calls --runs 3
    .venv/bin/plasmid bench calls --runs 3 --threads --workers --against ray

| Microseconds | First command | Second | Ray 2.61.0, in the second | Ratio |
|---|---|---|---|---|
| `put` | 3.4 | 2.6 | 684 | 267 |
| local `get` | 17.9 | 15.9 | 168 | 10.6 |
| remote `get` | 92 | 66 | 3,290 | 50 |
| `put`, after a pause | 13.9 | 15.8 | 441 | 28 |
| local `get`, after a pause | 59 | 48 | 211 | 4.4 |
| remote `get`, after a pause | 182 | 162 | 3,008 | 18.5 |
| `free` | 16.1 | 16.3 | - | - |
| `put_many` of 20,000 | 16,748 | 18,817 | 12,562,941 | 668 |
| remote `get_many` of 20,000 | 53,685 | 52,999 | 13,642,670 | 257 |
| releasing those views | 4,504 | 4,171 | 448 | 0.11 |
| `free` of those, on both nodes | 8,268 | 8,209 | - | - |

| Thousands of calls a second | 1 thread | 4 | 16 | 4 workers | 64 |
|---|---|---|---|---|---|
| `put` | 298 | 271 | 256 | 867 | 670 |
| `get` | 70 | 76 | 73 | 188 | 119 |

### Links, on aca120a

    .venv/bin/plasmid bench links --cases pair fan-in fan-out far

| Gbit/s, of three runs | Median | Worst | iperf3 | Share | The hub's cores | Nodes' CPU s/GB |
|---|---|---|---|---|---|---|
| `pair` | 40.6 | 39.5 | 35.9 | 1.13 | 0.96 | 0.35 |
| `fan-in` | 67.0 | 63.1 | 116.7 | 0.57 | 1.83 | 0.40 |
| `fan-out` | 91.3 | 89.9 | 84.3 | 1.08 | 1.79 | 0.39 |
| `far` | 12.3 | 11.9 | - | - | 0.42 | 0.48 |

## a1656d4 against the baseline

`demo` was left out of these loops.

Most of the gain is cold. On `wide` cold, `swarm` cold and `swarm` warm, the slowest run of
a1656d4 beats the baseline's fastest. On `rack`, `wide` warm and `crumbs` the two cannot be told
apart, and the medians of the last two are slightly worse than the baseline's. `crumbs` took 7.11 s
on c212537 (below) and takes 8.02 s here. Those two were not interleaved, so we do not know whether
that is a loss or the machine.

The host was quiet, but for the baseline's first loop. CPU steal time, summed over the cores,
was 44, 5 and 5 s in the baseline's loops, and 5, 5 and 3 s in those of a1656d4,
beside 2,000 to 2,600 s of work. The baseline is faster here than it was beside c212537, so that
comparison probably overstates its gain.

### Medians

| Profile | Wire limit, s | 8195d46, s | a1656d4, s | 8195d46, time / wire limit | a1656d4, time / wire limit |
|---|---|---|---|---|---|
| `rack` cold | 2.62 | 3.10 | 3.05 | 1.18 | 1.17 |
| `rack` warm | 0.95 | 1.04 | 1.04 | 1.09 | 1.09 |
| `wide` cold | 8.62 | 11.79 | 9.92 | 1.37 | 1.15 |
| `wide` warm | 2.58 | 3.21 | 3.27 | 1.24 | 1.27 |
| `swarm` cold | 4.36 | 8.94 | 5.88 | 2.05 | 1.35 |
| `swarm` warm | 1.31 | 2.38 | 2.12 | 1.82 | 1.62 |
| `crumbs` cold | - | 7.79 | 8.02 | - | - |

### Every run

#### 8195d46, the baseline

| Profile | Seconds | Time / wire limit | CPU s/GB | p50 wait | p99 wait | Peak GB |
|---|---|---|---|---|---|---|
| `rack` cold | 3.14, **3.10**, 3.01 | 1.20, **1.18**, 1.15 | 1.09, **1.05**, 1.04 | 3.01, **2.92**, 2.89 | 3.13, **3.09**, 3.00 | **58.03**, 58.03, 58.05 |
| `rack` warm | 1.05, **1.04**, 1.03 | 1.10, **1.09**, 1.08 | 2.98, 2.75, **2.85** | 1.05, **1.04**, 1.03 | 1.05, **1.04**, 1.03 | 57.77, 57.31, **57.40** |
| `wide` cold | 12.91, **11.79**, 11.59 | 1.50, **1.37**, 1.34 | **6.24**, 6.48, 6.20 | 12.01, **10.93**, 10.48 | 12.65, **11.60**, 11.14 | 75.84, 75.36, **75.47** |
| `wide` warm | **3.21**, 3.24, 3.20 | **1.24**, 1.25, 1.24 | **26.98**, 27.81, 25.87 | **3.03**, 3.06, 2.98 | **3.18**, 3.23, 3.12 | **75.80**, 75.78, 75.80 |
| `swarm` cold | **8.94**, 8.56, 9.51 | **2.05**, 1.96, 2.18 | **5.85**, 5.82, 6.03 | 7.89, **7.90**, 8.09 | **8.52**, 8.36, 8.79 | **69.94**, 69.86, 69.95 |
| `swarm` warm | 2.34, **2.38**, 2.49 | 1.78, **1.82**, 1.90 | 30.41, **30.76**, 33.41 | 2.19, **2.20**, 2.32 | 2.31, **2.31**, 2.42 | 69.97, **70.02**, 70.05 |
| `crumbs` cold | **7.79**, 7.52, 9.10 | - | **19.51**, 18.88, 22.75 | **7.77**, 7.50, 9.02 | **7.79**, 7.52, 9.10 | **63.43**, 63.46, 63.40 |

#### a1656d4

| Profile | Seconds | Time / wire limit | CPU s/GB | p50 wait | p99 wait | Peak GB |
|---|---|---|---|---|---|---|
| `rack` cold | 3.03, **3.05**, 3.13 | 1.16, **1.17**, 1.19 | **1.10**, 1.03, 1.11 | **2.93**, 2.84, 2.98 | 3.03, **3.05**, 3.12 | 57.99, 58.00, **57.99** |
| `rack` warm | **1.04**, 1.04, 1.08 | **1.09**, 1.09, 1.13 | **2.97**, 2.86, 3.34 | **1.04**, 1.04, 1.08 | **1.04**, 1.04, 1.08 | **57.35**, 57.29, 57.49 |
| `wide` cold | 9.79, **9.92**, 10.04 | 1.14, **1.15**, 1.17 | **3.42**, 3.26, 3.62 | **9.59**, 9.45, 9.59 | **9.68**, 9.61, 9.75 | 75.96, 75.58, **75.67** |
| `wide` warm | 3.28, 3.12, **3.27** | 1.27, 1.21, **1.27** | 23.06, 20.96, **21.08** | 3.00, **2.95**, 2.94 | 3.15, 3.09, **3.12** | **75.98**, 75.98, 75.98 |
| `swarm` cold | 6.13, **5.88**, 5.74 | 1.41, **1.35**, 1.31 | 3.85, **3.83**, 3.54 | 5.79, **5.62**, 5.58 | 5.84, **5.74**, 5.62 | 70.31, 70.27, **70.28** |
| `swarm` warm | 2.19, 2.06, **2.12** | 1.67, 1.57, **1.62** | 24.85, 23.43, **23.81** | 2.07, 1.97, **2.00** | 2.15, 2.04, **2.09** | 70.13, **70.05**, 70.02 |
| `crumbs` cold | **8.02**, 8.10, 7.83 | - | **18.90**, 19.03, 17.78 | **7.99**, 8.07, 7.81 | **8.01**, 8.10, 7.83 | **64.16**, 64.11, 64.17 |

### Variations, on a1656d4 alone

    sudo .venv/bin/plasmid bench job --profile wide --mode cold --runs 1 --seed 1 OPTION
    sudo .venv/bin/plasmid bench waits --cases gather

| Profile | Seconds | Time / wire limit | CPU s/GB | p50 wait | p99 wait | Peak GB |
|---|---|---|---|---|---|---|
| `wide --jobs 8` | 11.48, **10.43**, 10.09 | 1.33, **1.21**, 1.17 | 4.58, **3.99**, 3.82 | 10.30, **10.01**, 9.66 | 10.70, **10.08**, 9.87 | 91.83, **91.84**, 91.96 |
| `wide --slow-links 0.01` | 10.01 | 1.16 | 3.48 | 9.70 | 9.79 | 75.90 |
| `wide --stagger` | 25.54 | 1.39 | 4.95 | 8.36 | 11.27 | 75.87 |

In [single runs of 32651b4](#single-runs-of-32651b4) these were 2.13, 1.29 and 1.33, so `--stagger`
has not improved, and may be worse. One run of the gather of 4,000 objects from 300 nodes took
127 ms in the median round, which is 1.05 times its wire limit, and 1.06 times in the worst.

## c212537 against the baseline

On `wide`, `swarm` and `crumbs`, the slowest run of c212537 beats the baseline's fastest. On `demo`
and `rack` the two cannot be told apart. `swarm` is still far from the wire limit.

The host had other tenants, and they did not weigh on both commits alike. CPU steal time, summed over the cores,
was 369, 226 and 122 s in the baseline's three loops, and
193, 120 and 5 s in those of c212537, beside 1,900 to 2,800 s of work. So the medians probably
overstate the gain. The fairest pair is the baseline's third loop and c212537's second: cold, `wide`
took 12.84 against 10.95 s, `swarm` 9.91 against 8.12 s, and `crumbs` 8.82 against 6.95 s.

### Medians

| Profile | Wire limit, s | 8195d46, s | c212537, s | 8195d46, time / wire limit | c212537, time / wire limit |
|---|---|---|---|---|---|
| `demo` cold | - | 0.22 | 0.22 | - | - |
| `demo` warm | - | 0.20 | 0.20 | - | - |
| `rack` cold | 2.62 | 3.15 | 3.24 | 1.20 | 1.24 |
| `rack` warm | 0.95 | 1.07 | 1.06 | 1.12 | 1.11 |
| `wide` cold | 8.62 | 13.42 | 11.04 | 1.56 | 1.28 |
| `wide` warm | 2.58 | 3.53 | 3.19 | 1.37 | 1.24 |
| `swarm` cold | 4.36 | 10.88 | 8.12 | 2.49 | 1.86 |
| `swarm` warm | 1.31 | 2.59 | 2.12 | 1.97 | 1.62 |
| `crumbs` cold | - | 9.45 | 7.11 | - | - |

### Every run

#### 8195d46, the baseline

| Profile | Seconds | Time / wire limit | CPU s/GB | p50 wait | p99 wait | Peak GB |
|---|---|---|---|---|---|---|
| `demo` cold | **0.22**, 0.23, 0.20 | - | **1.13**, 1.17, 1.01 | **0.22**, 0.23, 0.20 | **0.22**, 0.23, 0.20 | 2.95, 3.15, **3.13** |
| `demo` warm | **0.20**, 0.20, 0.19 | - | 2.00, **1.87**, 1.66 | **0.20**, 0.20, 0.18 | **0.20**, 0.20, 0.19 | 2.92, 3.04, **2.96** |
| `rack` cold | 3.30, **3.15**, 3.12 | 1.26, **1.20**, 1.19 | **1.08**, 1.10, 1.01 | **3.00**, 3.04, 2.84 | 3.29, **3.15**, 3.10 | 58.13, **57.95**, 57.94 |
| `rack` warm | 1.08, **1.07**, 1.04 | 1.13, **1.12**, 1.09 | 3.05, **3.03**, 2.65 | 1.07, **1.06**, 1.04 | 1.08, **1.07**, 1.04 | 57.76, **57.35**, 57.33 |
| `wide` cold | **13.42**, 15.08, 12.84 | **1.56**, 1.75, 1.49 | **6.20**, 6.35, 6.13 | **12.26**, 13.74, 11.29 | **13.17**, 14.58, 12.16 | 75.83, 75.67, **75.70** |
| `wide` warm | 3.41, **3.53**, 3.91 | 1.32, **1.37**, 1.51 | 28.14, **30.02**, 30.55 | 3.24, **3.30**, 3.72 | 3.36, **3.45**, 3.87 | **75.79**, 75.79, 75.81 |
| `swarm` cold | 13.46, **10.88**, 9.91 | 3.09, **2.49**, 2.27 | **6.21**, 6.10, 6.23 | 11.69, **9.83**, 8.88 | 13.12, **10.57**, 9.37 | 69.87, 69.95, **69.88** |
| `swarm` warm | 3.40, **2.59**, 2.56 | 2.59, **1.97**, 1.95 | 37.61, 33.87, **34.43** | 3.20, **2.39**, 2.39 | 3.37, **2.51**, 2.50 | **70.04**, 70.04, 70.01 |
| `crumbs` cold | 12.54, **9.45**, 8.82 | - | 26.07, **22.90**, 21.88 | 12.49, **9.41**, 8.80 | 12.53, **9.45**, 8.82 | 63.31, **63.32**, 63.33 |

#### c212537

| Profile | Seconds | Time / wire limit | CPU s/GB | p50 wait | p99 wait | Peak GB |
|---|---|---|---|---|---|---|
| `demo` cold | **0.22**, 0.22, 0.23 | - | 1.04, **0.94**, 0.91 | **0.22**, 0.22, 0.23 | **0.22**, 0.22, 0.23 | 3.15, 3.13, **3.14** |
| `demo` warm | **0.20**, 0.21, 0.20 | - | 1.76, 2.08, **1.87** | **0.20**, 0.21, 0.20 | **0.20**, 0.21, 0.20 | **3.01**, 3.03, 2.96 |
| `rack` cold | 3.06, **3.24**, 3.25 | 1.17, **1.24**, 1.24 | 1.06, **1.08**, 1.09 | 2.96, **2.97**, 3.01 | 3.06, **3.23**, 3.24 | 57.96, **57.93**, 57.91 |
| `rack` warm | **1.06**, 1.06, 1.06 | **1.11**, 1.12, 1.11 | 3.11, **2.96**, 2.96 | **1.06**, 1.06, 1.06 | **1.06**, 1.06, 1.06 | 57.08, **57.19**, 57.19 |
| `wide` cold | 11.26, 10.95, **11.04** | 1.31, 1.27, **1.28** | **4.71**, 4.54, 4.87 | 10.58, 9.98, **10.32** | 11.15, 10.59, **10.85** | **75.81**, 75.79, 75.81 |
| `wide` warm | **3.19**, 3.22, 3.05 | **1.24**, 1.25, 1.18 | 24.14, **23.09**, 19.35 | 3.07, **3.02**, 2.83 | 3.18, **3.14**, 2.98 | **75.78**, 75.78, 75.75 |
| `swarm` cold | 8.72, **8.12**, 6.98 | 2.00, **1.86**, 1.60 | **4.94**, 5.04, 4.81 | 7.65, **7.32**, 6.52 | 8.34, **7.67**, 6.78 | 70.03, 70.10, **70.09** |
| `swarm` warm | **2.12**, 2.33, 2.10 | **1.62**, 1.77, 1.60 | 24.93, 28.18, **25.06** | **2.01**, 2.24, 1.97 | **2.10**, 2.32, 2.07 | 69.79, **69.80**, 69.83 |
| `crumbs` cold | 8.22, 6.95, **7.11** | - | 20.12, 17.15, **17.72** | 8.19, 6.92, **7.05** | 8.22, 6.95, **7.11** | **63.77**, 63.87, 63.76 |

## Single runs of 32651b4

Each of these ran once, on a machine of the same kind with hardly any CPU steal time (under 9 s in
all for any command). Every command ended with status 0, so every byte was right.

### Variations of the main job

    sudo .venv/bin/plasmid bench job --profile wide --mode cold --runs 1 --seed 1 OPTION
    sudo .venv/bin/plasmid bench job --profile crumbs --gather once --runs 1 --seed 1

| Run | Seconds | Wire limit | Time / wire limit | CPU s/GB | p50 wait | p99 wait | Peak GB |
|---|---|---|---|---|---|---|---|
| `wide --slow-links 0.01` | 11.15 | 8.62 | 1.29 | 4.97 | 10.21 | 10.93 | 76.21 |
| `wide --stagger` | 25.39 | 8.62 | 1.33 | 6.19 | 8.34 | 10.69 | 75.87 |
| `wide --jobs 8` | 18.39 | 8.64 | 2.13 | 9.97 | 15.65 | 17.36 | 91.67 |
| `crumbs --gather once` | 6.05 | - | - | 14.37 | 5.70 | 5.81 | 65.23 |

With `--stagger` the number is the 99th percentile of a task's own wait over the time for its own
bytes. Eight jobs are the weak case, and the indexes are what is late: the last gather ended at
7.74 s, but the median task held its index only at 15.65 s.

### Broadcast

    sudo .venv/bin/plasmid bench broadcast --workers 1 --timeout 2s \
        --faults kill-relays freeze-relays kill-source freeze-source
    sudo .venv/bin/plasmid bench broadcast --workers 1 --timeout 2s --faults kill-source --at whole

48 MB go to 500 nodes at 100 Mbit/s. Traffic is in multiples of the object's size.

| Fault | Struck at, s | Seconds | Time / wire limit | Source sent | Most received | Workers |
|---|---|---|---|---|---|---|
| none | - | 5.59 | 1.46 | 1.19 | 1.03 | 500 ok |
| `kill-relays` | 1.98 | 5.09 | 1.33 | 1.14 | 1.03 | 475 ok |
| `freeze-relays` | 2.03 | 5.66 | 1.47 | 1.21 | 1.03 | 475 ok |
| `kill-source` | 2.06 | 3.63 | 0.95 | 0.52 | 0.51 | 500 `ObjectLost` |
| `freeze-source` | 1.95 | 3.60 | 0.94 | 0.51 | 0.51 | 500 `ObjectLost` |
| none (second command) | - | 5.30 | 1.38 | 1.19 | 1.03 | 500 ok |
| `kill-source --at whole` | 4.73 | 5.74 | 1.49 | 1.14 | 1.03 | 500 ok |

### Incast

    .venv/bin/plasmid bench incast

One node and 300 others, with four objects of 5 MB each, on loopback. Memory is in MiB.

| Case | Budget | Seconds | Private growth | Socket queues | Both at once |
|---|---|---|---|---|---|
| `push-in` | 64 | 1.45 | 3.22 | 7.69 | 10.89 |
| `pull-in` | 64 | 1.39 | 3.25 | 7.20 | 10.42 |
| `push-out` | 64 | 1.20 | 2.62 | 7.27 | 9.89 |
| `pull-out` | 64 | 1.25 | 2.30 | 6.12 | 8.42 |
| `push-in` | 16 | 1.99 | 2.84 | 2.31 | 5.15 |
| `pull-in` | 16 | 1.98 | 2.92 | 2.76 | 5.68 |
| `push-out` | 16 | 1.84 | 2.40 | 2.88 | 5.23 |
| `pull-out` | 16 | 5.41 | 1.81 | 2.92 | 4.69 |

All are under the budget. `pull-out` at 16 MiB was slow because [the receivers slept](../swarm-cost.md#wrong-guesses).

### Queue

    sudo .venv/bin/plasmid bench queue --cases order fair frozen
    .venv/bin/plasmid bench queue --cases work

| Case | Result |
|---|---|
| `work` | 3,485 instructions a chunk with 1,000 pushes queued, 3,506 with 100,000: a ratio of 1.01 |
| `order` | None of 1,812 objects out of order, in 62,747 looks |
| `fair` | 102.09, 99.36, 99.30 and 99.25% of the mean, for objects of 4 KB, 64 KB, 1 MB and 32 MB |
| `frozen` | 3.03 s alone, 3.04 s beside a frozen destination |
