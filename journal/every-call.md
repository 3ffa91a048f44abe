# Every call is timed with the defaults, and the command's start is the worst

2027-01-10. **Stands.** Most gaps are still open.

## The problem
Only the main job's calls had been timed with encryption and two copies. `plasmid bench every-call` now times the others too, on sizes that nothing was tuned to.
It has five nodes on loopback and one caller, makes a new job for each run, and compares every byte that it reads.

## The figures
These are medians in µs, from one run of the command on 32 cores of an EPYC with no other work. A heading is the count and size of a call's objects.
A call on one small object follows a pause, so it pays to wake the node: in a loop, a local get takes [a few µs](small-calls.md).

| From Python | 1 × 700 B | 1 × 3.3 MB | 1 × 300 MB | 3,000 × 700 B | 300 × 90 KB | 30 × 2.7 MB |
|---|--:|--:|--:|--:|--:|--:|
| *One thread's copy in memory* | 5 | 189 | 21,300 | 1,180 | 2,860 | 8,740 |
| *The bytes at 62 Gbit/s, which an encrypted pair reaches* | | 430 | 38,700 | 270 | 3,500 | 10,500 |
| `put`, with its second copy | 963 | 4,320 | 83,200 | 11,100 | 16,100 | 28,600 |
| The same with keys | 969 | 4,650 | 97,500 | 20,000 | 14,400 | 27,900 |
| `put_value` of a list of `bytes` | 350 | 3,860 | 77,100 | 3,730 | 20,300 | 22,600 |
| `create`, of one | 506 | 7,580 | 147,000 | 774 | 947 | 6,280 |
| `scatter` | 696 | 6,490 | 105,000 | 14,800 | 18,100 | 43,100 |
| `push` | 476 | 3,090 | 96,900 | 7,190 | 12,800 | 18,100 |
| `adopt`, of one | 608 | 3,310 | 91,500 | 1,440 | 1,180 | 3,590 |
| Local `get` | 82 | 317 | 4,900 | 2,620 | 2,410 | 5,050 |
| Local `stream` | 161 | 321 | 4,930 | 5,270 | 2,980 | 4,850 |
| Local `get_ranges`, a tenth of each | 71 | 107 | 1,900 | 5,380 | 2,700 | 1,030 |
| Local `get_value` | 68 | 508 | 198,000 | 596 | 4,200 | 41,300 |
| Remote `get` | 192 | 3,070 | 74,800 | 9,460 | 15,900 | 21,100 |
| Remote `stream` | 364 | 3,570 | 83,300 | 19,600 | 14,400 | 23,400 |
| Remote `get_ranges`, a tenth of each | 227 | 639 | 22,200 | 12,500 | 4,890 | 4,020 |
| `locations_many` | 134 | 108 | 171 | 1,230 | 296 | 283 |
| `refs` | 357 | 375 | 483 | 1,780 | 761 | 595 |
| `keys` | 160 | 166 | 215 | 3,250 | 413 | 220 |
| `free` | 827 | 1,080 | 1,370 | 3,720 | 1,680 | 1,460 |
| `end_job` | 1,030 | 956 | 1,010 | 5,540 | 1,630 | 1,530 |

For one small object, `contains` took 66, `stats` 160, `lookup` 195 and `job` 795. The first `put` is its job's first, and waits for the catalog's disk, as `job`, `free` and `end_job` do. A later one took 242 in `plasmid bench producer`.

| From asyncio | 1 × 700 B | 3,000 × 700 B | 30 × 2.7 MB |
|---|--:|--:|--:|
| `put` | 1,320 | 13,200 | 34,200 |
| `scatter` | 986 | 17,400 | 53,600 |
| Local `get` | 221 | 2,980 | 5,560 |
| Local `stream` | 282 | 21,700 | 5,970 |
| Remote `get` | 414 | 12,100 | 17,900 |
| Remote `stream` | 579 | 29,200 | 24,200 |
| Remote `get_ranges` | 463 | 15,100 | 4,920 |
| `contains`, of one | 245 | 853 | 444 |

| The command, in ms | 1 × 700 B | 3,000 × 700 B | 1 × 300 MB |
|---|--:|--:|--:|
| `put` | 131 | 435 | 638 |
| `get -o` | 112 | 278 | 384 |
| `run`, as root, which makes a private copy | 95 | 871 | 455 |
| `ls`, `status`, `free`, `jobs` | 123, 125, 103, 66 | | |

The host withheld a little CPU time during the last two tables. `tabulate` was already imported late.

C++ was compared on a busy machine only, by a program that was not kept. These are the least of several runs, with Python's in brackets.

| µs | 1 × 700 B | 3,000 × 700 B | 30 × 2.7 MB |
|---|--:|--:|--:|
| `put` | 1,040 (1,290) | 26,400 (23,600) | 119,000 (148,000) |
| Local `get_many` | 88 (104) | 3,930 (5,090) | 9,040 (11,300) |
| `get_many` on another node | 59 (74) | 6,440 (11,500) | 101,000 (92,500) |

## What was changed
| Gap | Change | Before | After |
|---|---|--:|--:|
| A command starts in a hundred times its call's time | `tabulate`, `dataclasses` and the search for the program are imported when they are used. Millions of instructions of `plasmid get`, of which Python's own are 32 | 277 | 158 |
| | The same of `import plasmid`, which each worker pays | 138 | 102 |
| A step of an asyncio stream set a timer, though its object was at hand | It tries first. The loop's CPU µs for a step with a `timeout`, in two runs | 15.0, 16.4 | 5.5, 6.6 |
| | The same without one, which is within the noise | 5.6, 5.5 | 4.8, 5.5 |
| A put of 32 MiB or more had its own way into the store | Each thread maps a slice, as a batch is mapped. It was done to delete code. Ms for 300 MB, in three runs and one | 86 to 102 | 83 |

## What is left, worst first
1. **The command** is still Python. Only native `put` and `get` would take a few ms.
2. **A lone transfer of a few MB** takes seven times its bytes' time, and one of 300 MB twice. We guess that windows and threads start small. It was not traced.
3. **A remote range** moves 11 Gbit/s, where the whole object moves 32. Its holder hashes under the lock, and each object is a request of its own, so a tenth of each small object takes longer than all of it.
4. **A stream of small objects** has a fetch for each, where a get has runs. It takes twice as long, and from asyncio each step also costs 5 µs.
5. **`create`** takes nearly twice a put, since its pages are cleared first and copied at the seal.

`get_value` of large `bytes` copies them into new memory, as pickle must. An array is read in place.

## Wrong guesses
- **That Python would be the gap.** C++ is at best twice as fast, and mostly level.
- **That the first table was encrypted.** The benchmark's default for other scenarios had turned that off, as it had for `producer`.
