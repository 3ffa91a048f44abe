# An independent test of the release

2027-01-10. An independent tester (a model), who wrote none of the product, used it as a lab would, from the manual. It follows [the test of the catalog](independent-test-3.0.md) and [that of keys](independent-test-of-keys.md), and starts with what those had not tried.
Most nodes had a network namespace each and were encrypted, with `T` at 2 to 4 s. S3 was SeaweedFS, in a namespace. All shared three cores of a busy machine, so times are only rough.

## What was found
| Kind | Finding | Outcome |
|---|---|---|
| Wrong answer | After a node's death and the advice of its own error, a load in parts ended with 245 of 300 keys | [Fixed](../bugs/saves-load-in-parts-ended-without-lost-keys.md) |
| Wrong answer | A save left out a key that was overwritten meanwhile | [Fixed](../bugs/saves-left-out-an-overwritten-key.md) |
| Wrong answer | Equal times and decimals went to different partitions | [Fixed](../bugs/arrow-equal-keys-went-apart.md) |
| Wrong answer | `examples/cohort.py` called nothing on hg38's HLA contigs | [Fixed](../bugs/example-cohort-skips-contigs-with-colons.md) |
| Stale answer | With one copy, `locations` named a node that had left with notice, beside the true holder, for over `8 T`. It took a stop within 0.1 s of the founder's restart. Gets, lists and the counts of lost objects were right | [Fixed](../bugs/owners-locations-named-a-leaver.md). It showed in a third of the runs before, and in none of 36 after |
| Wrong server | S3's settings in a `[services]` section, or under `$AWS_DEFAULT_PROFILE`, were passed over | [Fixed](../bugs/s3-settings-were-ignored.md) |
| Manual | The README's shell example needed the checkout. `kubectl exec` could not find the node, which the manual's `plasmid stop --all` needs | Fixed |

These were seen and left as they are:
- In stores that were nearly full, a few scatters raised `StoreFull` only after five to seven times `--full-timeout`. Among 20 writers that was 2 calls of 816. It was not traced.
- With other nodes full, a scatter to a silent home twice raised `NodeUnreachable`, where `StoreFull` would have named the cause.
- If `plasmid run --job` fails because one file of a directory has other bytes than its key, the directory's new files still get their keys.
- An fsspec file that is never closed is saved when Python collects it, even after an exception.
- A worker whose node is killed during its greeting is told that the node "refused this worker".

## Installing
| Subject | Result |
|---|---|
| `make demo` on a minimal Debian 12 from `debootstrap`, as an ordinary user with `sudo` | It worked, in 8.5 minutes |
| `make wheel` there, and `pip install git+file://...` | They took 10 and 7 minutes. Each ran the README's examples outside the checkout, the shell's once that was mended |
| The 14 programs in the documents of 75cb22ab | 13 ran. The other uses `datasets.cover`, whose error names its successor, and which has an upgrade step |
| A credentials file, a node's configuration and a secret, in 63 spellings such as Windows and editors write | None was misread. One that `aws` accepts was refused, and is fixed above |

## What was tried, and held
| Subject | Cases |
|---|---|
| From reads in S3 to variants there | Four samples and five contigs, straight through, and with a save, a stop and a load into a smaller cluster. Each gave all 1,678 records of bwa and bcftools alone, after the fix above |
| Snapshots of keys and buckets | About 30 of odd keys, rewrites of equal size, an ended job and a lost object. 84 runs while a node was killed or paused gave the right bytes, but for one on the paused node, which raised |
| Saves and loads in parts | 21 rounds in which parts, nodes or the catalog were killed, stopped or paused; parts of two jobs, two nights or two counts; a save that was replaced between the parts of a load |
| The numbers of saves | 7,000 saves, with 844 kills, with pauses, and with lost, damaged or old manifests. No older save came back |
| Writers and readers on every node, each with one connection throughout | About 150 kills, cuts, pauses, drains and links of 2 to 30 Mbit/s, in roomy, crowded and spilling stores. No byte was wrong, no list lacked a confirmed object or had a freed one, and at rest there were two copies |
| Shuffles from asyncio | 81, with overlapping attempts and a fault in each; also spilled, and with one copy and reruns. All were exact, and left nothing |
| `locations` of objects with one copy | 2.6 million answers beside 111 pauses, cuts and restarts, on 4 to 17 nodes. None was falsely empty |
| Gathers of up to 120,000 objects that drains had moved, as holders died | Over 120 runs. Only objects with no holder in reach raised |
| Scatters to 40 nodes in 8 racks | Beside one-way cuts, a pause and three racks lost in turn, each took about 1 s at most, and nothing was lost. A node that heard nobody raised within `T` |
| Spilled objects | 18,000 reads, pushes and abandoned reads beside frees, resets and pauses, nearly half of them from a disk capped at 30 MB/s |
| fsspec | 25 uses from pandas, PyArrow, Dask and Zarr, with clashes, files too large, moves and a restart |
| A node's restart | Under a `Driver`, a stream, a draft and a shuffle's writer |

## Goals that a quick run could settle
| Goal | Measured |
|---|---|
| A drain of 3.6 GB in 32,000 shares takes at most 1.5 times as long as in 100 | With two copies on 21 nodes: 6.7, 8.1 and 9.1 s, against 5.4, 6.0 and 4.9. The node's CPU time was 4.5 to 4.8 s, against 2.2 to 3.0. On a quieter machine: 3.4, 3.9 and 4.4 s, against 3.1, 2.4 and 2.4. **Missed, at 1.6 times** |
| A put beside 3,000 jobs takes at most 1.5 times as long | 7.2 to 7.4 µs, against 6.4 to 7.2 |
| A shuffle of 500 by 500 pieces of 1 KB | 4.5 s from one thread, with 15 MB of private memory |
| Ranges are as fast as objects | 40 ms against 45 for all pieces, but **62 against 47 for one in two, and 78 against 47 for one in eight** |

## Wrong guesses, and the test's own faults
- That faults in the nodes would find the most. Four of the five wrong or stale answers needed no race between nodes, and three needed no fault: an ordinary name, a unit and an overwrite were enough.
- That crowded stores had leaked. The test had not repeated the frees that its own kills interrupted.
- That a cut of one node took the catalog from all. The test's bridge changed its address when a port left it.
- That a save beside a rewrite of all its keys should be of one moment. It is not, and the manual says so.

## Not tried
`make test` on the bare machine; Amazon's servers; a real Kubernetes; the C library; more than 40 nodes.
