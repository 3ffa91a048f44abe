# Workers cannot write to sealed objects, and a large put maps only its own pages

2027-01-04, revisited on 2027-01-05. **Stands.**

## The problem
Workers share the store's memory, and must fill it quickly. A writable mapping of the whole store is the usual way, but it puts every sealed object within reach of a stray pointer, and each first touch is a page fault.

So workers wrote with `pwritev`, with one call for neighbouring objects, and only `create` mapped its own pages. That was slow for large objects. One put of 1 GB took 200 to 370 ms, where Ray takes 20 to 40 once its store is warm.
More threads could not help, because the kernel lets one writer at a time into a file.

## The options
### A large put
The runs were on a 32-core Xeon virtual machine with a load average of 40 to 100. Each range is over the medians of two to six runs.

| Design | 1 GB, in ms |
|---|---|
| One thread, `pwritev` (c6586bb) | 205 to 310 |
| 8 threads, through a mapping (503613f) | 72 to 102 |
| The same, with `memmove` | 34 to 50 |
| 16 threads | 27 to 40 |
| **16 threads, which copy each block first and hash it from the cache** | 23 to 42 |
| Ray 2.61.0, into pages that it has used before | 20 to 43 |
| Ray 2.61.0, its first three puts | 160 to 370 |

On a quieter machine, three runs of `plasmid bench calls --runs 1 --large 1GB --against ray` gave 32, 26 and 28 ms, against Ray's 45, 40 and 40. Ray's best, from a plain script with its default options, was 20 ms, which Plasmid did not reach.

### The size of the pages
`/dev/shm` is usually set never to give huge pages, and then ignores `MADV_HUGEPAGE`. `MADV_COLLAPSE` works anyway, without root. We did not try `hugetlbfs`, whose pages must be set aside for the whole machine.
Commit 8370bb7 has a switch for small pages, which c213a06 removes. The machine, the commands and the cells are as for [the transport](transport.md#measured-io_uring-and-congestion-control).

| Pages | `pair`, Gbit/s | `pair`, CPU s/GB | `rack` | All of `rack`, with its start and check | `wide --scale 0.5` |
|---|---|---|---|---|---|
| 2 MiB | 27.4 (reno) | 0.47 | 1.23, 52; 1.16, 49 | 10 s | 1.16, 94; 1.16, 89 |
| 4 KiB | 25.7 (cubic) | 0.53 | 1.23, 51 | 14 s | 1.22, 93 |

### Workers that outlive their node
Such a worker's mapping would keep the whole store in memory. Copying its live views to private memory is simple, but costs 3 GB for each worker that holds the index, and was not built.
Locks on the store's file let workers agree, without talking, on which pages anyone still reads.

## The decision
- Workers map the store read-only, and write with `pwritev`. The smallest objects [travel in the request](small-calls.md).
- From 32 MiB, a put maps the whole pages of its own extent, and copies on up to 16 threads. The mapping and the threads last only as long as the call. The two ends share pages with neighbours, and go by `pwritev`. Since 2027-01-10 [each thread maps its own slice](every-call.md#what-was-changed).
- The store uses huge pages, and a dead node's pages are released by the locks.

Ray copies without hashing, so on an equal number of cores it probably stays ahead. A put needed sixteen threads to draw level.

## Wrong guesses
- **That the first threaded result was the limit of the memory.** A profile showed that GCC 12 had compiled `std::ranges::copy` between two spans of bytes into a loop over single bytes. `copy_bytes` exists for that reason.
- **That huge pages would speed up transfers.** We had adopted them on the word of one probe, but a node maps every page at its start either way, and its cost is in packets. The gain is off the clock, in committing the store or in a worker's first read.
