# A copy is checked once for all its readers

2027-01-08. **Stands.** Unless a table says otherwise, its figures come from ten cores of a 32-core EPYC virtual machine whose other cores were busy.

## The problem
Promise 1c has every read check the copy on its own node. In version 1.1 each worker hashed all that it read, even bytes that the node had just hashed as they arrived.
With 32 workers on each of five nodes, `dense` hashed its 3 GB index 160 times. Workers spent 33 to 38 CPU seconds, and held a *resident* index only after 3.8 s.

One core hashes 3 GB in 125 ms, and ten cores take 20 to 26 ms. That is the roofline for any number of readers.

## The options
| Option | Result |
|---|---|
| Each worker hashes, as before | The "before" column |
| Trust a recent check | Not built. Damage from before a call would reach it, which breaks 1c |
| Workers hash ranges that the node deals out | Not built. The CPU time would stay with the jobs. But a frozen worker's range has to be dealt again, each worker maps pages that it may never read, and an event loop still hashes |
| **The node's threads hash, and each block keeps the time of its last hash** | Built in 368aff73: the "after" column |
| A file for each large object, under `F_SEAL_WRITE` | Only the kernel's part was built, as `bench/sealed_file.cc` in ca1ce189 |

`plasmid bench node --cases resident` gets a resident object of 3 GB. Its readers are new processes, and the CPU time is theirs and the node's.

| Median (range) | Before, 3 runs | After, 5 runs |
|---|---|---|
| One reader, ms | 125 (123 to 136) | 29 (26 to 32) |
| Its CPU, ms | 127 (124 to 138) | 223 (217 to 261) |
| 32 readers at once, ms | 730 (650 to 847) | 31 (29 to 35) |
| Their CPU, ms | 6,894 (5,561 to 7,705) | 258 (242 to 267) |
| CPU of 32 over that of one | 50 | 1.16 |

The CPU time of one reader rose, since ten threads wait for memory together. Against the *old* figure for one, 32 readers cost 2.0 times as much. The goal was 3.

### The sealed file
| 3 GB on ten threads, three runs | ms | CPU ms |
|---|---|---|
| New huge pages for the file | 247, 252, 1,281 | 1,456, 1,522, 11,743 |
| The seal | 1.1 to 1.3 | 1 |
| A reader's `mmap` | under 0.1 | 0 |
| One hash | 20 to 26 | 192 to 254 |

A reader that trusted the seal would pay nothing. But a seal stops only writes, and 1c is also about bad memory, so the pass would still be needed. The file's gain is the seal of a draft: 25 ms with its hash.
Its price is new pages for every large put and fetch, which take nearly four times as long as a whole put into the store's committed pages (68 ms). They could also fail to come, against 9i.

## The decision
A call may return a byte that was hashed in its final place after the call began.
- An object whose first grant was sent during the call needs nothing more, whatever its size. `Got` says so in a spare bit.
- A pinned copy keeps a time for each block: when the block was granted, or given to a hashing thread. So a worker that calls a few milliseconds into a broadcast has only the first blocks hashed again.
- For an object of 16 MiB or more, the worker sends `Check`. A pass goes round the blocks, and hashes those that are too old for any call that waits.
- The node only ever vouches. If it finds damage, has no thread, or has more passes than threads, the worker hashes the copy itself, as it does if its `timeout` passes. So there is one path for damage, and no reader waits for another.

What it costs: a time takes 8 bytes for each block of 60 KiB or more. The hashing is charged to the node. Damage that strikes *during* a call, after a block's hash, now goes unseen for longer: until the slowest object of the call has arrived.
Resident objects under 16 MiB, datasets, and the objects of an asyncio stream are still hashed by each reader. The threshold of 16 MiB was not tuned.

## Sealing a draft
No page that a program has had may stay in the object, since [a device may still write to it](bugs/client-sealed-draft-under-a-device.md). Replacing the pages in place takes new ones, so it cannot beat the 250 ms above.
A draft of over 64 MiB is now copied into a *second room* in the store, as a put would copy it, and the node replaces the first room's pages afterwards. The work is the same, but the caller does not wait for it.

| `plasmid bench node --cases seal`: 3 GB, two runs at c2250b02 on 32 idle cores | Put, ms | Seal, ms | Seal over put |
|---|---|---|---|
| A store of twice the size | 92, 93 | 90, 91 | 0.97, 0.99 |
| A store that just holds it | 88, 90 | 957, 1,325 | 10.9, 14.7 |

The second room passes no call that waits. Until the first room is back, a second or so for 3 GB, other calls find that much less room.

The second room first had to be one free hole. It may now be [paged](fragmentation.md), and may evict the colder half of the cache. Without one, up to eight threads replace the pages, where one did.
These are three runs each on ten cores of a busy machine, in ms. **In a store whose other room is all primaries or pinned, the goal of 2 is still missed.**

| The store | Put | Seal before | Seal now |
|---|---|---|---|
| Full of cache, 1.5 GB | 50 to 57 | 1,064 to 1,366 | 52 to 54 |
| The same with 2% pinned | 77 to 81 | `StoreFull` | 206 to 265 |
| No room, 3 GB | 71 to 87 | 2,476 to 2,791 | 731 to 1,146 |

## What `dense` waited for next
Warm, the producers' node has to send 3 GB. `plasmid bench job --profile dense --mode warm --scale 0.01 --arguments 500` took 2.0 times the wire limit, and did so with `--threads 4`, with `--inflight 256MiB`, and with no cap on connections too.
Its profile was flat. Sampling that node's `stats()` every 50 ms showed four causes, each of which hid the others. These runs had one connection for each pair of nodes, and all but the last row had `--threads 4`:

| Cause | Change | Its gain |
|---|---|---|
| For 250 ms the node sent 0.1 GB/s, while it staged all 80,000 objects | A scatter's homes take turns, and share at most 16 MiB of staging (58467b71) | The stall takes 100 ms |
| `Leads` held destinations back for each other | Only the destinations of pushes take part (c7fe577d) | 1.68, 1.69, 1.84 times the limit to 1.43, 1.53, 1.55. The short slack was 3 ms in the first three and 2 ms in the rest |
| A task's gather of a few refs is a lone read, which [cuts all windows](windows.md) to 0.5 ms. The rate fell from 2.9 GB/s to 1.3 | A fast link keeps 3 ms | 1.85 to 1.40, one run each, with 3 ms on every node |
| One thread was saturated at 1.6 GB/s, below the rate at which [more I/O threads](io-threads.md) started | They also start when payload fills a core | 2.00, 2.26, 2.26 to 1.71, 1.83, 1.92, with 3 ms at the sender only |

Scatters and repairs now share a link by round robin alone. The cost of the longer slack to a small get on a fast link was not measured.

## The main job at c2250b02
These runs had 32 idle cores, and include all other work up to that commit, such as several connections for a pair of nodes. They were **not interleaved** with version 1.1, whose runs failed to start because the harness named `plasmid.Job` on import.

| | Version 1.1, from earlier runs | c2250b02 | Goal |
|---|---|---|---|
| `dense` cold, over the wire limit | 2.3 to 2.8 | 1.45, 1.49, 1.65 | 1.2 |
| `dense` warm | 2.8 to 3.6 | 1.33, 1.37, 1.41 | 1.35 |
| `rack` cold | 1.19 | 1.12 | 1.06 |
| `rack` warm | 1.24 | 1.45 | 1.15 |
| `cohort`, seconds | 2.8 | 2.95, 3.11, 3.44 | 1.7 |

Cold, the scatters of `dense` end after 1.7 s, against 1.2 s warm, so they lose to the broadcast. The index took 1.29, 1.88 and 2.09 s. Neither has been profiled.

**Objects of 1 KB, and `rack` warm, have become slower.** These are three interleaved runs on another machine of 32 cores. Rates are thousands a second through one node with 8 workers.

| | e183981d | 79633119 | The same with `--threads 1` |
|---|---|---|---|
| `rack` warm, over the wire limit | 1.38, 1.41, 1.44 | 1.49, 1.52, 1.53 | 1.51, 1.52, 1.55 |
| `cohort`, seconds | 3.79, 3.97, 4.00 | 3.76, 3.86, 4.03 | |
| `scatter` of 1 KB | 558, 565, 589 | 387, 392, 429 | 636, 642, 647 |
| `scatter` of 1 to 200 KB | 68, 74, 80 | 96, 100, 102 | 81, 86, 90 |
| Remote `get_many` of 1 KB | 305, 371, 411 | 232, 253, 272 | 354, 360, 380 |
| Remote `get_many` of 1 to 200 KB | 93, 101, 114 | 109, 110, 119 | 68, 78, 81 |

Helpers cost objects of 1 KB a third of their rate. We had guessed that a node which is bound by decisions stays under 0.5 GB/s, and so would start none. The size of its pieces would be a better test.
The loss in `rack` warm is not from helpers, and its cause is not known. One suspect is that fifteen nodes now start twelve hashing threads each, on cores that the producers share. The other is the limit on staging.

## What is left
- **Single local gets.** A get took three sends, and now takes one (b62d7e4e). Eight workers went from 128,000 a second to 136,000, which is within the noise. The node spends 60% of its time in system calls, so three times the rate needs a mailbox in shared memory.
- **Remote gathers of 1 KB** cost the reader's `Core` 2.7 µs an object, and no function has over 6% of that. Each object has a `Read`, a `Fetch`, a `Download` and a place in a swarm. Runs were not built.
- **`cohort`** spends 36% of its CPU time in the nodes' own code, 31% in their system calls and 8% in their C library, mostly `malloc`.
- **Puts share the lock of the store's file,** but in `dense` that is 0.3 of 10 CPU seconds.
- **Popular small objects** in lists that all differ were not looked into.

## Wrong guesses
- **That the cap of 5 Gbit/s on a connection bounded `dense` warm.** Six destinations fill the link with one connection each.
- **That the hash on arrival could also serve a call's second try.** A test damages the replacement while the call waits for another object. A call that has met damage now hashes as late as it can.
- **That single gets were bound by the number of sends.** Two fewer changed nothing that we could measure.
