# A range gets a room of its own, and its holder vouches for its bytes

January 2027. It stands.

## The problem
A task that needed two columns of a table, or one region of an index, fetched and hashed all of it. An object that did not fit the reader's store could not be read at all.
A scheduler that asked where 100,000 refs were waited for a round trip each, of about 60 µs: twenty times as long as fetching them.

## The options
Only the last of each group was built.

| Question | Option | Why, or why not |
|---|---|---|
| Where the blocks go | A sparse copy in the table | It would cache ranges, but eviction, leases, swarms, reports and pushes all assume that a copy becomes whole |
| | A nameless room that ends with the view | Nothing else knows of it. Reading a range twice moves it twice |
| Who handles failures | A search of its own | A second copy of the hardest code in the node |
| | The object's fetch, which the read joins without taking its bytes, as a get that waits for room does | The fetch names a holder, and the read reports setbacks. Errors and deadlines are those of any get |
| How columns are found | A format for tables, with an index | Values that exist already would not have it |
| | Loading the pickle with the calls that touch a buffer put off | It needs no format. pandas keeps many columns in one buffer, so its frames are read whole |

The pieces bring the holder's lease. Only if that is stale does the reader ask the owner.

`Locate` now names up to 1,024 objects, and a worker keeps eight such requests open with each owner.

## Checking less than a block
At first a range moved whole blocks, and the object's list of checksums, of which a node kept 1 MiB. So 1 KB moved 61 KB, 8 KB moved 8.6 times its size, and each range was a call of its own. A ref has only the checksum of that list, and old refs must stay valid.

| Option | Why, or why not |
|---|---|
| A finer list, under a new kind of ref | Two layouts for ever, in every place that checks a block |
| A second, finer list beside the first | Every put and every arrival would hash twice, for a feature that most objects never use |
| A proof from XXH3's inner state, which is a sum within each KiB | It needs no trust in the holder, but takes about 4 KB for a block, and the holder still reads all of it |
| **The holder hashes the slice, then checks the block around it** against its list, and sends the slice's checksum | No format changes. Damage gives a wrong checksum, so audits and other holders work as before. The list never moves, and its cache went |

The checksum is mixed with the object's size and checksum, so another object of that id does not match. One call's ranges of an object are sorted and joined, and make one request with one room. Successive slices of a block share its check.

`plasmid bench ranges --encrypt` at 49d07108, on 32 idle cores: 4,000 uneven pieces of 20 KB on average, in milliseconds. Each figure is the median of three calls, in three runs. Ranges moved 1.00 times the bytes wanted.

| Pieces read | Ranges | Separate objects |
|---|--:|--:|
| All | 36, 28, 37 | 39, 33, 45 |
| One in two | 37, 37, 42 | 39, 33, 35 |
| One in eight | 44, 66, 47 | 50, 31, 43 |

So dense ranges are as fast as objects, and sparse ones are not quite: for each, the holder's deciding thread reads about 80 KB of cold memory. For sparse ranges of 1 KB that cost dominates, and they took twice as long as objects on a busy machine. Hashing outside the `CoreLock` is the next thing to try.

## Tying a slice to its ref
The holder's word was worth less than we thought: it checked a block against a list that [nobody had checked](bugs/ranges-checksum-not-tied-to-the-ref.md). Only the last option of each group was built.

| Question | Option | Why, or why not |
|---|---|---|
| A spilled object's list | Keep it in memory | A terabyte on disk would take up to 140 MB of heap |
| | Salt each entry in the file | The file is written straight from the store, so that needs a copy |
| | **Read all of it with each batch of slices** | It replaces a seek for one entry. Whole gets do not pay, since their readers check the list |
| Slices that share a block's check | Hash every slice before the block | Express grants are answered one by one, so each would cost a block |
| | **Hash them in a private copy of the block** | One fault cannot spoil both that copy and the bytes that are sent |
| A shuffle's local pieces | Salt a pack's own checks with its attempt | Manifests have no room for a salt, and workers of 3.0 and saved jobs share both formats |
| | **The store's checks, as for any range** | A reader hashes the blocks around its pieces. The pack's own checks stay, for holders of 3.0 |

Release 3.0 and this change, in turn, on five cores of a busy machine. Each figure is a median in milliseconds, and there are three runs. The object has 512 MiB.

| From another node | 3.0 | Tied |
|---|--:|--:|
| 4 KiB | 0.064, 0.058, 0.064 | 0.072, 0.058, 0.062 |
| 64 MiB | 15, 12, 10 | 14, 12, 14 |
| 4,000 dense ranges of 20 KB | 26, 25, 25 | 31, 27, 29 |
| 4,000 sparse ranges of 1 KB | 20, 21, 21 | 25, 22, 25 |
| 4 KiB, spilled | 0.49, 0.47, 0.40 | 0.58, 0.56, 0.46 |
| 64 MiB, spilled | 131, 117, 133 | 79, 131, 78 |
| The dense ranges, spilled | 164, 130, 111 | 92, 94, 96 |
| The sparse ranges, spilled | 385, 252, 333 | 287, 294, 281 |

| One partition, on its own node | 3.0 | Tied |
|---|--:|--:|
| 500 pieces of 200 bytes, in packs of 32 | 3.2, 4.4, 2.2 | 7.2, 3.8, 5.2 |
| 500 pieces of 5 KB, in packs of 32 | 8.5, 3.3, 3.2 | 15, 12, 15 |
| 20 pieces of 1 MB, in packs of 8 | 3.0, 1.3, 1.2 | 2.6, 3.0, 2.4 |

A first version took two items of a batch for one block if they began at the same place, as an empty object and its neighbour do, and dropped a sound copy. Seed 2153 and `test_random_reads_over_five_times_the_store_are_right` showed it.

We expected spilled ranges to suffer most. Long ones gain, since a batch no longer seeks for an entry before each block. The worst case is a pack just under 256 KiB, which is one block, and is hashed twice for each of its readers.

## The figures of single ranges
These are from when ranges moved whole blocks. Two nodes on three cores of a busy machine, over loopback. Medians, at random offsets in an object of 1 GiB:

| Range | From the other node | With asyncio | On its own node |
|---|--:|--:|--:|
| 4 KiB | 71 µs | 130 µs | 29 µs |
| 1 MiB | 0.37 ms | 0.37 ms | 0.07 ms |
| 64 MiB | 16 ms | 17 ms | 2.8 ms |
| 1,000 MiB | 238 ms | 222 ms | 42 ms |
| A whole get | 246 ms | | 60 ms |

Two of 50 columns of a table of 800 MB took 8.6, 9.0 and 8.8 ms and moved 32.3 MB, against 180 to 185 ms for all of it. For a table of 47 KB they took 0.5 to 0.9 ms, against 0.3 to 0.4: the plan is made in Python.

| Refs of three owners | `locations_many` | `ref.home` of each | `get_many` of 100 bytes each |
|---|--:|--:|--:|
| 100,000 of workers | 33, 28, 32 ms | 6 to 8 ms | 288, 270, 320 ms |
| 100,000 of a job | 61, 40, 59 ms | 10 ms | 331, 461, 629 ms |
| A million of workers | 360 ms | 72 ms | 4,387 ms |

Those gets were measured before small objects were fetched in runs. Since then, 100,000 take 165 to 247 ms to fetch, and 28 to 82 ms to locate.

## What it costs
Readers of ranges form no swarm, so a thousand readers of one range all take it from one holder.

## Room for a call of several objects
At first each object of a call was admitted by itself, and [calls deadlocked](bugs/ranges-calls-deadlocked-over-room.md). Only the last option was built.

| Option | Why, or why not |
|---|---|
| Give everything back after a refusal, and copy one object at a time into the worker's memory | It needs no message, but that memory is in no budget, and large calls could starve |
| One request for the whole call | A second `Gather`, with its slices, its steps and its lookout |
| Send a claim and the objects' requests together, which then wait for it | It saves a local round trip, but every kind of read needs a further state |
| **A claim first, whose pins and rooms the objects' requests then take** | The `RoomClaim` of a gather does the work. A call of one object needs none |

The claim pins an object that is in memory, unless half of the store would then be pinned. Otherwise one window of a shuffle's reader pins every pack in memory, and the next window of a reader that keeps its views finds no room.
Copying always would avoid that too, but the node's one thread would hash a block for each range.

## Why was a job slow?
`plasmid jobs` adds up, over the nodes, the bytes that they sent of a job's objects and the time for which its requests waited. Sampling on a timer would wake a node that only waits, and a hook in each kind of wait would touch a dozen classes.
So each round of the loop asks its new requests, and two older ones, what `plasmid top` would show. The total is exact, and the split among reasons lags when many requests wait.
