# What the fixes of version 2.1 cost the main job

**No loss of speed shows in three profiles.** 7a9034e6 and 8815c0d1 ran in turn, three times each, on an otherwise idle AMD EPYC with 32 cores. Each run was `plasmid bench job --profile NAME --mode cold --runs 1`.

| Seconds | 7a9034e6 | 8815c0d1 |
|---|---|---|
| `rack` | 3.13, 2.95, 2.94 | 2.91, 2.84, 2.87 |
| `dense` | 1.55, 1.48, 1.52 | 1.51, 1.50, 1.57 |
| `crumbs` | 10.37, 9.82, 10.17 | 9.99, 9.85, 9.88 |

The later commit also has the last speed work of version 2.0, in 023853f0, which could hide a small cost. In the first run of 7a9034e6, the cores waited for their host's over eight times as long as in any other.
Not run were the paths that the fixes slow on purpose: clearing a draft, confirming a spill, checking a cover, and mapping a value.

## After the later fixes
The same command compared 7a9034e6 with dcdcf5a0. These are the times at which the last worker ended its last phase.

| Seconds | 7a9034e6 | dcdcf5a0 |
|---|---|---|
| `rack` | 3.38, 3.24, 2.90 | 2.88, 2.85, 2.91 |
| `dense` | 1.53, 1.52, 1.49 | 1.52, 1.53, 1.52 |
| `crumbs` | 9.89, 9.83, 9.63 | 9.79, 9.65, 9.63 |

The three together, with their set-up, took 1,049 s of CPU at the median, against 1,012. The first run of 7a9034e6 again waited longest for its host's cores.

## While machines vanish
`plasmid bench wave --runs 1 --seed 1` compared 7a9034e6 with 109863dd in the same way. No task failed in any run.

| Seconds of waiting | 7a9034e6 | 109863dd |
|---|---|---|
| A rack falls silent | 3.10, 3.09, 3.71 | 3.22, 3.16, 4.66 |
| Its calm run | 2.91, 3.11, 3.15 | 3.11, 3.22, 3.10 |
| Machines get notice | 3.19, 3.18, 3.30 | 3.08, 3.25, 3.48 |
| Its calm run | 3.08, 3.27, 3.27 | 3.54, 3.19, 3.22 |
| Seconds for which the cores waited for their host | 12, 30, 24 | 12, 35, 53 |

The medians differ by 4% at most. The run of 4.66 s was not traced. Its cores waited longest for their host.

## The final code
7a9034e6 and f51615e5 ran in turn as in the first table, after one untimed run of each.

| Seconds | 7a9034e6 | f51615e5 |
|---|---|---|
| `rack` | 3.06, 3.04, 2.93 | 2.89, 2.83, 2.85 |
| `dense` | 1.66, 1.49, 1.48 | 1.51, 1.48, 1.48 |
| `crumbs` | 9.75, 9.82, 9.91 | 9.42, 9.96, 9.40 |
| CPU for the three, with their set-up | 1,016, 992, 996 | 1,051, 1,058, 1,040 |

No wait is longer, so the published figures stand. The whole runs take about 6% more CPU, outside the timed part, and that was not traced.

An earlier series of the same commits ran on a busy host, for which the cores waited 68 to 574 s in each run. It also had `wave`, in which no task failed.

| Seconds | 7a9034e6 | f51615e5 |
|---|---|---|
| `rack` | 5.14, 3.24, 3.14 | 3.10, 2.95, 3.63 |
| `dense` | 5.06, 2.11, 1.50 | 2.68, 1.89, 2.37 |
| `crumbs` | 14.96, 10.84, 10.68 | 11.60, 10.92, 11.85 |
| `wave`, a rack falls silent | 3.20, 3.14, 3.58 | 3.26, 3.13, 3.25 |
