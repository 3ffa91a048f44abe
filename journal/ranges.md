# A range gets a room of its own, and follows the object's fetch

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

A block is checked against the object's list of checksums, which has 70 KB for 1 GiB and up to 480 KiB. The list is granted together with the first blocks, so a read takes one round trip, and a node keeps 1 MiB of recent lists.
The pieces bring the holder's lease. Only if that is stale does the reader ask the owner.

`Locate` now names up to 1,024 objects, and a worker keeps eight such requests open with each owner.

## The figures
Two nodes on three cores of a busy machine, over loopback. Medians, at random offsets in an object of 1 GiB:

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

## Why was a job slow?
`plasmid jobs` adds up, over the nodes, the bytes that they sent of a job's objects and the time for which its requests waited. Sampling on a timer would wake a node that only waits, and a hook in each kind of wait would touch a dozen classes.
So each round of the loop asks its new requests, and two older ones, what `plasmid top` would show. The total is exact, and the split among reasons lags when many requests wait.
