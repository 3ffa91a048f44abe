# Remove six mechanisms that served only benchmarks

2027-01-05. **Stands.**

## The problem
A review of c6586bb found mechanisms that had each been added to reach a benchmark's goal on one machine, with hundreds of nodes or with dozens of workers in a tight loop.
The cluster that Plasmid is for gives each node a machine, and its tasks take far longer than a call. There the mechanisms cost without paying:

- Sleeping between rounds made the main job slower on 30 separate machines: 1.20 to 1.26 times the [wire limit](README.md#terms), against 1.16 to 1.18.
- A writable mapping for small puts let a stray pointer damage sealed objects.
- Allotments, in which a worker sealed objects by itself, let puts succeed on a frozen node. They also made every message poll every open ledger.

## The options
We could keep each mechanism, or remove it and accept the loss. So each row compares a removal with the commit before it, in three interleaved runs on a 32-core Xeon virtual machine.
Other work kept the load average between 40 and 80, so only large differences mean much.

| Removed | Figure | With it | Without it |
|---|---|---|---|
| [Send threads](io-threads.md), 6ef86f9 | Objects that one driver scatters a second, in thousands (A) | 215, 178, 174 | 144, 167, 165 |
| [Shared-memory mailboxes for calls](small-calls.md), 99e992b | A local get, in µs (B) | 2.4, 5.4, 2.4 | 6.5, 8.1, 12.4 |
| | Gets a second by 64 workers, in thousands | 898, 496, 1,107 | 245, 237, 267 |
| [The writable mapping](small-calls.md), ad4af31 | A put, in µs (B) | 1.3, 1.2, 1.2 | 1.8, 1.7, 1.8 |
| | Puts a second by 64 workers, in thousands | 1,983, 937, 1,743 | 540, 924, 711 |
| [The huge-page heap](small-objects.md), c407403 | CPU to scatter one object, in µs (A) | 8.1, 8.1, 8.1 | 8.7, 8.9, 8.9 |
| [Sleeping between rounds](swarm-cost.md), 7e7ef53 | The main job over its wire limit (C) | 1.07, 1.09, 1.14 | 1.05, 1.05, 1.12 |
| | The nodes' CPU seconds in that job | 34, 34, 39 | 36, 36, 41 |
| [Allotments](small-calls.md), 41f7ff7, against ad4af31 | A put, in µs (B) | 1.8, 1.7, 1.8 | 9.9, 9.8, 10.5 |
| | A put after a pause of 2 ms, in µs | 11, 19, 20 | 54, 43, 54 |
| | Puts a second by 64 workers, in thousands | 540, 924, 711 | 139, 200, 120 |

    A: plasmid bench objects --cases scatter --scale 0.25
    B: plasmid bench calls --runs 1 --threads --workers 64 --calls 200000
    C: plasmid bench job --profile wide --nodes 200 --mode cold --runs 1

Send threads need idle cores, so a quiet machine would probably show a larger loss than the first row does.

## The decision
All six are gone, with the goals that they served. The goals that remain are for back-to-back calls on 1 KB objects: 20 times Ray's speed for a put and a remote get, 4 times for a local get, and 100 times for a batch of 20,000.
[All are met](small-calls.md#the-decision), with a small put that carries its bytes in one round trip.

A tight loop of single puts is about five times slower than it was. With this change and [the new failure detector](failure-detector.md) together, `swarm` became 14% slower on one machine, and `crumbs` 24%.

An earlier [review of the code](runs/code-review.md) had simplified it without changing its behaviour. This was the first to give up speed.

## Wrong guesses
- **That a missed goal justifies a mechanism.** Each of the six was measured when it was added, but on a load that the users do not have.
- **That the plain design for a put would do.** It [barely met the goal](small-calls.md#a-put), so 60 new lines replaced the 450.
