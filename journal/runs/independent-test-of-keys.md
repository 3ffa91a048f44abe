# An independent test of keys, shuffles and the new path of a put

2027-01-10. An independent tester (a model), who wrote none of the product, tried each feature on real processes as it arrived. It follows [the test of the catalog](independent-test-3.0.md).
Nodes were encrypted, and most had a network namespace each. Compilers shared the four cores, so times are only rough. Other pages have [the review of Noise](review-of-noise.md) and [that of changed tests](second-reading-3.0.md).

**No case lost data, or gave wrong bytes or a short list.**

## What was found
| Kind | Finding | Outcome |
|---|---|---|
| Wrong answer | Once crashed founders came back empty, the nodes' `objects_lost` fell to zero, though 100 objects were still lost. After full heaps, `short_of_copies` stayed above zero for ever | Fixed |
| Wrong answer | In C++, a put into `Job{}` made an object that ended with its worker. `end_job` of another cluster's job returned | Fixed |
| False error | After one death, `refs` called the objects of a scatter lost that had timed out while the catalog was away | [Fixed](../bugs/jobs-failed-put-is-called-lost.md) |
| False error | A node that was admitted just before a get's deadline blamed the sound holder, with `ObjectLost` or `OwnerDied` | Fixed at the second try |
| False error | `datasets.ls` blamed sound nodes during a storm of resets | Fixed for free cores. It was seen again only where the resets starved a node |
| False error | With etcd, a takeover took 3.2 s with no keys, 4.9 s with 200,000 and 14.9 s with a million, so calls raised | Fixed: 3.0 s with a million. It was 10 s if the standby had not yet caught up |
| Late error | `datasets.ls` raised after up to `1.7 T`, since each of its listings has a timeout of its own | [Open](../bugs/datasets-ls-waits-twice.md), though shorter |
| Misleading | A shuffle's timeout named the reader's own node, and `timeout=0` never succeeded | Fixed |
| Misleading | A job's `lost` stays above zero after reruns have mended its shuffle | The manual says so |

## What was tried, and held
| Subject | Cases |
|---|---|
| One of ten nodes vanishes every 12 s for ten minutes, and a new name joins. All ten write, scatter and free | Each of 125 lists was whole, and all 64,952 objects could be read. Nobody ran `plasmid remove` |
| The catalog from asyncio and C++ | Losses and doubts, and their acceptance; a frozen catalog; an old and a new directory; 200 cancelled makes; 10,000 lists at once |
| Another cluster's refs | 1,200 frees in the same batches as 600 good ones; without the catalog; 1,920 mistyped names of datasets; a second free after the founder's removal |
| Keys | About 60 of bad input, limits and retries; 30,000 waiting lookups, a third of them cancelled; 300 cancelled puts; `refs` equal to `keys` after each |
| A put of a key's own bytes | 14 times, the old holders or the founder were killed, frozen, restarted or cut off. The new writer was killed as its put returned, and every object could be read |
| Shuffles | About 50 of bad input; a producer and a partition that exceed a store; 413 equal reruns beside readers; the loss of every node, and of half, before and after the last producer |
| A million keys on etcd | Written across the loss of the leader's machine, and listed whole |
| Saves and loads | Odd keys, a half-written shuffle and the death of the loader's node; 40 flipped, cut or missing files, each refused with nothing left; 25 races of two saves into one directory, whose losers' packs stay |
| Scatters beside a node in trouble | Nine kinds, among them one-way cuts and a frozen catalog. None of the calls for 85,000 objects failed, each list was exactly what had been returned, and every object was in two racks |
| Forwarded puts into full stores and quotas | What returned had two copies, and nothing else was left. Copies shared a rack only when the others were full |
| Standing credit | Twelve senders into one budget of 1 MiB and of 4, while the receiver or eight senders froze. The peak was 57% of the budget. Pushes were in order in all 10,186 looks |

## The promise check
It now has the profiles `etcd`, `etcd_outages`, `defaults`, `keys` and `shuffles`. Every other profile was run at least once.

| Commit | Profiles | Seeds | Calls | Violations |
|---|---|---|--:|---|
| d7385501 | `outages`, `jobs`, `heirs`, `catalog`, `waves`, `joins` | 400101 | 322,949 | 1: the late `ls` |
| d7385501 | `etcd`, `etcd_outages` | 400102 | 116,702 | 1: an `ls` named members, and not the catalog that had just returned |
| d7385501 | 21 profiles without jobs | 400103 | 592,197 | 26 of `copies_in_time`, in five runs that the tester had overloaded. Each lay within a stall of 1.9 s or more |
| 89e2bb40 | `defaults`, `ranges`, `paged`, `resets` | 400104 | 183,018 | 20: the node that was admitted late |
| 140c7310 | `keys` | 400105, 400106 | 21,005 | 2: one late lookup. See below |
| 9b29eacc | `shuffles`, `defaults`, `jobs`, `heirs` | 400107 | 210,896 | 0 |
| 64bd7750 | `defaults`, `outages`, `waves`, `notices` | 400108 | 178,256 | 0 |
| 5b5d7e84 | `defaults`, `keys`, `shuffles` and nine more | 400109 | 494,804 | 16: 13 from the check's wrong homes for detached scatters, two within stalls, and an `ls` that named a member for the catalog |
| 7a2be957 | `partitions`, `busy`, `bulk`, `defaults`, `keys`, `shuffles` | 400110 | 176,961 | 0 |
| fee4d4c1 | `keys`, `outages`, `etcd_outages`, `heirs` | 400111 | 166,517 | 2: the failed put that was called lost |
| 9fa4edfe, and the change that passes over stalled homes | `defaults` | 400112, 400113 | 77,648 | 0. Five scatters passed over a sound home during stalls, and were not traced |
| eb4a4e9a | `outages`, for 45 s | 400114 | 25,673 | 0 |

Most runs also had findings that the check marks as noise, since a node or worker had waited for a core for long enough to explain them. Those about losses were traced, and the late or false errors among them were not.

## Wrong guesses, and the check's own faults
- That a late lookup was the node's fault. Four calls of one worker ended together, exactly as if they had begun 0.6 s late, and no test on real nodes could repeat it. The likely cause is a busy disk that held up the record's lines. Such waits now count as stalls.
- That only `job=` scatters pass a node over. Detached ones do too, and the check looked for their objects at the node that was named.
- That a rack's failure excuses no `ObjectLost` at all. A reader that is itself cut off gets one, as promised.
- That the tester's own tests could share the check's cores. Most findings that were marked as noise came from that.

## Not tried
Keys and shuffles from C++ or the command; saves to S3; more than 13 nodes at once, but for one profile's 20; the spill disk beside forwarding; a processor without AVX-512; etcd with TLS, a full disk or a restore.
