# Small objects travel in runs, and get a fetch only when they meet trouble

2027-01-08, built in 1b35ae5a and f2c1af9c. **Stands.** [Most of the goals](#against-version-11) for small objects are missed.

## The problem
A remote get of 1 KB cost the reader's node 2.7 µs, of which the kernel's copy and the checksum are about 0.4. The profile was flat, and nearly every sample was a cache miss.
Each object had a `Read` and a `Fetch` of some hundreds of bytes each, a place in a hash table, and its own watch on its holder and its owner. All of that serves recovery, which a healthy object never needs.

## The options
| Option | Verdict |
|---|---|
| A slimmer `Fetch` and `Read` for every object | Not built. It keeps the table, the watches, and most of the bytes |
| One grant, piece and extent for many objects | Not built. It needs contiguous room, and a second answer for every object that is missing, spilled or popular. Grants are now under a tenth of the reader's time |
| **One `Run` for each holder, and a `Parcel` for each object, in an array of the caller's** | Built. The wire is unchanged |

## The decision
A run recovers from nothing. At a denial, a bad checksum, a stall, a reset, a referral, a second reader or the first poll, the `Fetcher` splits the object off. The new fetch takes over the parcel's grant or its place in a swarm.
So there is still one implementation of recovery, and no byte travels twice. No test had to change. A run enters a hash table only when somebody looks for one of its objects.

An object that is here under a fresh lease gets no `Read` either. Streams, and gathers that had to wait for room, still make a fetch for each object.

## What each change gained
The figures are a node's CPU time for each object of 1 KB, in µs, with 8 workers. The first two rows are one run of each commit on three cores.
The others are three interleaved runs on 32 cores with `--threads 1`, each with one change reverted. That machine's speed drifted by a quarter between rounds.

| Change | Measured at | Without | With | Verdict |
|---|---|---|---|---|
| Runs in gathers (1b35ae5a) | the reader of a remote `get_many` | 3.32 | 1.57 | Half |
| No `Read` for an object that is here (1b35ae5a) | a local `get_many` | 0.55 | 0.34 | 39% less |
| Runs in pushes and scatters (f2c1af9c) | a scatter's destinations | 1.97, 1.74, 1.55 | 1.49, 1.39, 1.26 | 20% less |
| A list from a lone source is taken in order, and prefetched (c29a8921) | the reader | 2.08, 1.60, 1.45 | 1.68, 1.39, 1.32 | 13% less |
| The allocator's last hole stays out of its trees (9fd9feab) | the reader | 2.02, 1.54, 1.34 | 1.68, 1.39, 1.32 | 10% less, near the noise |
| Sent pieces come from a pool (234e9bbe) | the holders | 1.20, 1.05, 0.92 | 1.00, 0.84, 0.91 | 13% less, near the noise |
| Releases and reports look 64 objects ahead (77c31ee8) | the reader | 1.46, 1.43, 1.29 | 1.68, 1.39, 1.32 | Nothing here. Kept since a local `get_many` was 9% faster in two pairs of runs |
| The sender looks 64 grants ahead (not committed) | the holders | 1.00, 0.84, 0.91 | 0.87, 0.97, 0.85 | Nothing |

## Against version 1.1
Three interleaved runs on an idle 32-core EPYC. Rates are thousands a second through one node with 8 workers. Other changes lie between the two commits,
and the gains for 1 to 200 KB are probably those of [stripes](connections.md) and [threads](io-threads.md).

| | e183981d | 64547f29 | Ratio of medians | Goal |
|---|---|---|--:|--:|
| Remote `get_many` of 1 KB | 363, 346, 389 | 618, 611, 546 | 1.68 | 5 |
| The same of 1 to 200 KB | 123, 110, 108 | 210, 198, 180 | 1.80 | 2 |
| `scatter` of 1 to 200 KB | 90, 83, 80 | 124, 118, 105 | 1.43 | 3 |
| Single local gets, by [the hatch](small-calls.md#the-hatch-comes-back) | 128, 92, 96 | 338, 322, 324 | 3.36 | 3 |
| `cohort`, seconds | 3.96, 3.73, 3.60 | 3.80, 3.32, 3.58 | 0.96 | 0.6 |
| `crumbs`, seconds, against bare TCP | bare: 2.92, 2.85, 2.85 | 10.5, 10.0, 9.8 | 3.5 | 1.7 |

An earlier series, just before 77c31ee8, gave 1.73, 1.73, 1.49 and 2.65 for the first four rows. So single gets are at their goal only within the noise. `cohort` then took 3.91, 3.16 and 3.12 s.
A remote get of 1 KB costs its node about 2.0 µs here, and 1.4 with `--threads 1`. So helper threads probably still start for such objects, to no gain.

Other calls had one run each, on a busy machine. With half a million objects of 200 bytes, a gather took 1.45 s against 2.55, a stream 1.82 against 2.48, and a push 0.94 against 1.58.
A free of 2 million took 0.72 s against 1.11, and held up another worker's gets for 30 ms at most, as before. All-to-all reads of 30 KB among 24 nodes at 1 Gbit/s took 1.34 times their limit, against 1.39.

## What bounds them now
These shares are from `perf`, on ten cores of a busy machine.

- **A remote get of 1 KB** costs the reader's node about 1.4 µs on one thread. The kernel has 24% of that, the store's hash table 17%, the table of views 12%, the shared swarm about 8%, grants 7% and the checksum 3%. The rest is flat.
  A local get, which is only the pin and the view, costs 0.3 µs. With 0.4 µs for the copy and the checksum, one thread could do 1.4 million a second if the rest were free, and the goal is 1.8 million.
  So the goal needs one table entry and one view for a whole run, which changes what the store calls an object.
- **Gathers and scatters of 1 to 200 KB** are bound by the kernel's TCP. In a scatter, `tcp_sendmsg` has two fifths of the nodes' time. The sender's threads spend 14% of theirs waiting for the `CoreLock`,
  and the workers a third of theirs waiting for the kernel's lock on the store's file.
- **`cohort` and `crumbs`** are bound by the CPU of one machine. Tasks gather whatever refs have come, so an exchange carries only a few objects, with every structure cold. Before runs, the nodes of `cohort`
  spent 41 µs on each object, 38% of it in the kernel. [Cheaper gathers become more gathers](small-objects.md#wrong-guesses).

## Wrong guesses
- **That neighbouring numbers should share a group of their hash table** (c236eea1, removed in 04663d17). In a loop over cold tables, a lookup took 47 ns against 26, and an insertion 70 against 43.
- **That the stalls on fresh memory were page faults.** With glibc told never to trim, 1 KB gathers ran at 701,000 a second against 698,000, and at 686,000 with the heap on huge pages.
- **That a scatter would be quicker without `sendfile`,** in fewer system calls. It made 140,000 and 135,000 objects a second, against 139,000 and 162,000.
- **That the benchmark used direct grants.** Its lists have 1.3 MB from each holder, so they are [shared swarms](shared-swarms.md) with one reader. Parcels therefore had to be members of swarms.
