# Remove six mechanisms that served only benchmarks

2027-01-05. This stands.

## The problem
A review of c6586bb found mechanisms that had each been added to reach a benchmark's goal on one machine, with hundreds of nodes or dozens
of workers in a tight loop. The cluster that Plasmid is for gives each node a machine, and its tasks take far longer than a call. There
the mechanisms cost without paying. Rests made the main job slower on 30 separate machines: 1.20 to 1.26 times the wire limit, against 1.16 to
1.18 without them. The writable mapping let a stray pointer damage sealed objects. Allotments let puts succeed on a frozen node, and made
every message poll every open ledger.

The goals that remain are for back-to-back calls on 1 KB objects: 20 times Ray's speed for a put and a remote get, 4 times for a local
get, and 100 times for a batch of 20,000.

## What each removal cost
Each row compares a commit with the one before it in the series, in three interleaved runs on a 32-core Xeon virtual machine. Other work kept its
load average between 40 and 80, so only large differences mean much.

| Removed | Figure | Before | After |
|---|---|---|---|
| [Send threads](one-driver.md), 6ef86f9 | Objects that one driver scatters a second, in thousands (A) | 215, 178, 174 | 144, 167, 165 |
| [Hatches](crowds.md), 99e992b | A local get, in µs (B) | 2.4, 5.4, 2.4 | 6.5, 8.1, 12.4 |
| | Gets a second by 64 workers, in thousands | 898, 496, 1,107 | 245, 237, 267 |
| [The writable mapping](crowds.md), ad4af31 | A put, in µs (B) | 1.3, 1.2, 1.2 | 1.8, 1.7, 1.8 |
| | Puts a second by 64 workers, in thousands | 1,983, 937, 1,743 | 540, 924, 711 |
| [The huge-page heap](cold-memory.md), c407403 | CPU to scatter one object, in µs (A) | 8.1, 8.1, 8.1 | 8.7, 8.9, 8.9 |
| [Rests](crowding.md), 7e7ef53 | The main job over its wire limit (C) | 1.07, 1.09, 1.14 | 1.05, 1.05, 1.12 |
| | The nodes' CPU seconds in that job | 34, 34, 39 | 36, 36, 41 |
| [Allotments](small-calls.md), 41f7ff7, against ad4af31 | A put, in µs (B) | 1.8, 1.7, 1.8 | 9.9, 9.8, 10.5 |
| | A put after a pause of 2 ms, in µs | 11, 19, 20 | 54, 43, 54 |
| | Puts a second by 64 workers, in thousands | 540, 924, 711 | 139, 200, 120 |

    A: plasmid bench objects --cases scatter --scale 0.25
    B: plasmid bench calls --runs 1 --threads --workers 64 --calls 200000
    C: plasmid bench job --profile wide --nodes 200 --mode cold --runs 1

Send threads need idle cores, so a quiet machine would probably show a larger loss than the first row does.

## The options for a small put
| Design | A put | Times Ray's speed | Verdict |
|---|---|---|---|
| Allotments: room that the worker fills and seals through shared memory | 1.8 µs | about 200 | 450 lines, and an exception to promise 3c |
| Nothing special: `Allocate`, write, `Seal` (allotments switched off, not committed) | 13 and 20 µs | 21 in the better run | Too near the goal |
| **A `Put` that carries up to 16 KiB** (41f7ff7) | 8.0 µs | 47 | 60 lines |

The node copies a `Put`'s bytes into the store at once, or declines. It never queues one, so waiting for room, and the errors that explain a full
store, still have one home in `Allocate`.

## The decision
All six are gone. On 41f7ff7, `plasmid bench calls --runs 3 --threads --workers --against ray` gave:

| | Plasmid | Ray 2.61.0 | Times faster | Goal |
|---|---|---|---|---|
| `put` | 8.0 µs | 371 µs | 47 | 20 |
| local `get` | 6.8 µs | 91 µs | 13 | 4 |
| remote `get` | 37 µs | 2.4 ms | 65 | 20 |
| `put_many` of 20,000 | 15 ms | 6.1 s | 395 | 100 |
| remote `get_many` of 20,000 | 40 ms | 9.3 s | 230 | 100 |

A program that puts small objects one at a time in a tight loop is about five times slower than it was. `put_many` is the remedy, and is unchanged.

## Wrong guesses
We expected the plain two round trips to meet the goal with room to spare, because Ray's put had been measured at 600 µs. On this machine it takes 270 to 430.
