# Copy a large put on several threads, through a mapping of its own pages

2027-01-05. This stands.

## The problem
One put of 1 GB took 200 to 370 ms, and Ray's takes 20 to 40 once its store is warm. One thread hashed each block and then wrote it with `pwritev`.
More threads could not help that way, because the kernel lets one writer at a time into a file.

## The options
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

On a quieter machine, three runs of `plasmid bench calls --runs 1 --large 1GB --against ray` gave 32, 26 and 28 ms, against Ray's 45, 40 and 40. Ray's best, from
a plain script with its default options, was 20 ms, which Plasmid did not reach.

## The decision
From 32 MiB, a put maps the whole pages of its own extent for the length of the call, as a draft does. No sealed object is ever under that mapping.
Its two ends share pages with neighbours, and go by `pwritev`. The threads last only as long as the put.

Ray copies and does not hash, so on an equal number of cores it probably stays ahead. A put needed sixteen threads to draw level with it.

## Wrong guesses
We took the first result for the limit of the memory. A profile showed that GCC 12 had compiled `std::ranges::copy` between two spans of bytes into a loop
over single bytes. `copy_bytes` exists for that reason.
