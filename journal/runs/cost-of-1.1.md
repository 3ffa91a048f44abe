# What the fixes of version 1.1 cost

Reads now [hash the local copy](../bugs/README.md#memory), which is most of the cost: a local get of 3 GB takes 0.16 s instead of 40 µs, and each task of the main job
gets its index about 0.5 s later. `verify=False` opts out.

Version 1.0 (28e99c7) and 1100948, which has most of the fixes, ran in turn on one 32-core virtual machine, three times each. Nothing was tuned.
The commands were `plasmid bench job --profile rack --runs 1`, the same for `wide`, and a loop of `get` from Python.

**The machine's host was busy, and more so during the new code's runs**, so only the third pair is a fair comparison.
Figures separated by commas are the three runs. The job's figures are those of its last worker.

| | 28e99c7 | 1100948 |
|---|---|---|
| Seconds for which the cores waited for their host, in all | 12, 287, 46 | 980, 644, 169 |
| `rack`, cold: seconds until it has the index | 2.86, 13.7, 2.91 | 3.35, 11.3, 3.48 |
| `rack`, warm: seconds until it has the index | 0.00, 0.00, 0.00 | 0.71, 0.80, 0.58 |
| `rack`, warm: seconds until it has its arguments | 1.09, 1.07, 1.10 | 1.33, 3.18, 1.30 |
| `wide`, cold: seconds until it has the index | 10.6, 11.4, 10.7 | **failed**, 27.2, 12.2 |
| `wide`, warm: seconds until it has its arguments | 3.24, 3.28, 3.30 | not reached, 3.79, 4.07 |
| Local get of 1 KB, median in µs | 11.7, 14.4, 11.7 | 26.2, 21.2, 16.0 |
| Local get of 3 GB, median | 40, 50, 36 µs | 216, 164, 159 ms |

In the run that failed, a scatter raised `NodeUnreachable` for one of the 600 nodes, which had not answered within the timeout. The cores lost a quarter of their
time to the host in that run, which may explain it. That run was not traced.

## The later fixes, on a steady machine
cf3ea7a and c06a387 ran in turn on an idle 32-core virtual machine, three times each. c06a387 has most of the later fixes, but not those that their reviews led to.
The commands were `plasmid bench job --profile wide --runs 1` and `plasmid bench storm --rounds calm --index 48MB --seed 3`, both on 600 nodes.

| | cf3ea7a | c06a387 |
|---|---|---|
| Seconds for which the cores waited for their host, in all | 33, 3, 64 | 3, 10, 25 |
| `wide`, cold: seconds | 10.72, 10.66, 11.26 | 10.77, 10.69, 11.31 |
| `wide`, warm: seconds | 3.73, 3.58, 3.89 | 3.62, 3.70, 3.81 |
| `storm`, without faults: seconds | 9.6, 9.0, 9.5 | 8.7, 8.6, 9.7 |

The two do not differ measurably, and none of these runs had an error. False errors like the one above [come back when the machine is starved](main-job-under-faults.md#false-errors-when-the-machine-is-starved).

## Nearly all the fixes, against version 1.0
28e99c7 and 99b3d8fd ran in turn on an idle virtual machine with 32 EPYC cores, three times each, with the commands of the first table. No run had an error.

| | 28e99c7 | 99b3d8fd | Ratio of the medians |
|---|---|---|---|
| Seconds for which the cores waited for their host, in all | 81, 5, 4 | 7, 24, 47 | |
| `rack`, cold: seconds until it has the index | 2.91, 2.91, 2.86 | 3.49, 3.59, 3.57 | 1.23 |
| `rack`, warm: seconds until it has its arguments | 1.09, 1.08, 1.08 | 1.24, 1.34, 1.32 | 1.22 |
| `wide`, cold: seconds until it has the index | 11.05, 10.30, 10.68 | 10.65, 11.16, 11.10 | 1.04 |
| `wide`, warm: seconds until it has its arguments | 3.36, 3.13, 3.16 | 3.64, 3.79, 3.78 | 1.20 |
| Local get of 1 KB, median in µs | 15.0, 14.1, 11.8 | 19.1, 18.5, 16.5 | 1.31 |
| Local get of 3 GB, median | 47, 54, 54 µs | 168, 169, 165 ms | |

## The last fixes, and the seal
28e99c7 and 4482437f ran in turn on the same kind of machine, three times each. No run had an error. Every seal of a draft now [moves it to new pages](../bugs/client-sealed-draft-under-a-device.md).

| | 28e99c7 | 4482437f | Ratio of the medians |
|---|---|---|---|
| Seconds for which the cores waited for their host, in all | 10, 4, 30 | 6, 29, 2 | |
| `rack`, cold: seconds until it has the index | 2.92, 2.88, 2.83 | 3.45, 3.48, 3.62 | 1.21 |
| `rack`, warm: seconds until it has its arguments | 1.05, 1.06, 1.06 | 1.26, 1.45, 1.40 | 1.32 |
| `wide`, cold: seconds until it has the index | 10.69, 10.28, 10.64 | 10.88, 11.42, 10.79 | 1.02 |
| `wide`, warm: seconds until its last worker is done | 3.16, 3.19, 3.15 | 3.68, 3.73, 3.69 | 1.17 |
| Local get of 1 KB, median in µs | 12.6, 14.5, 11.0 | 15.0, 23.3, 18.8 | 1.49 |
| Local get of 3 GB, median | 29, 28, 31 µs | 160, 167, 169 ms | |
| `put` of 1 GB, median in ms | 33, 32, 36 | 40, 38, 40 | 1.22 |
| Seal of a draft of 1 GB, median in ms | 55, 52, 58 | 359, 493, 506 | 9.0 |

## The final code
28e99c7 and 24ecd65a ran in turn on the same kind of machine, three times each. No run had an error. Nothing on these paths has changed since.

| | 28e99c7 | 24ecd65a | Ratio of the medians |
|---|---|---|---|
| Seconds for which the cores waited for their host, in all | 20, 72, 64 | 33, 53, 1 | |
| `rack`, cold: seconds until it has the index | 2.86, 2.84, 2.83 | 3.52, 3.59, 3.48 | 1.24 |
| `rack`, warm: seconds until its last worker is done | 1.06, 1.08, 1.10 | 1.28, 1.42, 1.33 | 1.23 |
| `wide`, cold: seconds until it has the index | 10.43, 10.78, 10.80 | 11.06, 11.81, 10.61 | 1.03 |
| `wide`, warm: seconds until its last worker is done | 3.16, 3.35, 3.41 | 3.79, 3.61, 3.67 | 1.10 |
| Local get of 1 KB, median in µs | 12.4, 9.5, 15.9 | 21.9, 15.3, 20.6 | 1.66 |
| Local get of 3 GB, median | 29, 49, 24 µs | 163, 161, 152 ms | |
