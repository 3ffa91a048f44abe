# One small call, between a worker and its node

**Stands in part:** callers still read their own replies. Allotments were [replaced](removals.md) on 2027-01-05 by one round trip with the bytes in it.

A put of 1 KB was two round trips, each handed from the library's thread to the caller: six wakings. The aim was 11.5 µs for a
put, 17 for a local get and 190 for a remote one, 38 ms for `put_many` of 20,000 and 63 ms for their `get_many` from another node.

All figures are from `plasmid bench calls`, on 14 cores of a virtual machine whose other 18 were busy. That matters. The old put
had taken 45 µs on the idle machine, and took 290 to 360 here. A bare exchange over a Unix socket took 71 to 81 µs if both ends
slept, and 21 if one did; sending to a process that was awake took 1.4, and `pwrite` of 1 KB 0.7. So the cost is waking.

## Who reads the reply
| µs, or calls a second | The thread hands it over (25f37e7) | The caller reads it, and both ends spin (2d2b900) |
|---|---|---|
| local get | 131 | 9.5 |
| remote get | 240 | 39 |
| local get after a pause of 2 ms, when little spins | 248 | 130 |
| releasing 20,000 views | 63,000 | 11,000 |
| gets by 16 Python threads | 8,800 | 94,000 |

The first caller to wait takes the socket out of the thread's epoll set and reads for everyone, the owner's messages too. A view's
end sets a timer for a millisecond instead of waking the thread. A small call keeps the GIL for its first 30 µs, since handing
that over is a waking as well.

**When to spin.** The first rule spun from a connection's first call, and tried again every sixteenth. Workers of `wide` with
eight jobs then used 36 CPU seconds for 24. Now a spin is earned by eight short waits, slept or not, and a miss costs all eight.
With that, and with spinning turned off:

| `plasmid bench job` | Spinning | None |
|---|---|---|
| `--profile wide --nodes 100 --jobs 8 --scale 0.4 --mode cold`, CPU s | 21.3, 21.5 | 23.9, 22.7 |
| `--profile crumbs --nodes 120 --mode cold`, s | 3.24 | 3.32 |
| `--profile rack --nodes 8 --scale 0.6 --mode warm`, over the limit | 1.14 | 1.17 |

**How long.** At 250 µs, 64 workers made 36,000 to 55,000 gets a second where 4 made 200,000: their waits outgrew the spin, and the
node spent 65% of its time waking them. At 1.5 ms they made 164,000. So a get of an object at home spins that long, and other calls
250 µs. The price is that such a crowd keeps its cores busy.

## A put
| | Two trips (3b901c8) | One, with the bytes in it (2d2b900) | Allotment, and a message for each (31192cd) | Allotment |
|---|---|---|---|---|
| µs | 15.4 | 12.2 | 4.0 | 1.6 to 3.6 |
| after a pause | 116 | 183 | 42 | 14 to 32 |
| 64 workers, a second | 25,000 | 48,000 | 562,000 | 264,000 to 645,000 |

The first column is one run of an earlier form of the benchmark. The third keeps the ledger and only adds the message, so it is
the best that a one-way message could do; in the same minute the fourth gave 1.6, 21 and 645,000. Nor could messages alone take room
back from a frozen worker: that needs a word which both can swap. Our guess was that one trip would do. It is the simplest, and
holds nothing, but it is quick only while the node spins.

The allotment was chosen then:
- **No ring and no doorbell.** Nobody can see an object but through a message to the node, so it reads its ledgers then. A full
  ledger is simply the end of the allotment.
- **Nobody waits for an allotment.** The put that asks for one goes the long way, and so does any that fails. Errors, queues and
  deadlines therefore have one home. It takes 16 puts in 100 ms to ask, so an occasional put holds nothing.
- **Bytes still go by `pwritev`**, so that no writable mapping covers a sealed object. That takes the file's lock, where 64 workers
  spend 40% of their time: they put more than one does, but less than four do.
- **It costs a little of 3c.** For up to 50 ms, puts succeed on a frozen node. A dead one is noticed at once, for one `poll`.

The simulator lets time pass between claim, write and seal, and catches three planted bugs within 62 seeds.

## Not built: a get with no message
It needs an index that workers can read, kept up for every small object whether or not anyone reads it singly, a fence before
any memory is reused or moved, and each owner's lease in shared memory. So a get after a pause still pays for waking the node, 90 to
170 µs here, and one node answers 100,000 to 270,000 single gets a second however many workers ask.

## Many at once
nanobind's table of instances was a quarter of a reader's time, so `Ref` and a view's `Pin` are plain Python types. The collector is
paused while a list of views is made, `bytes` need no `Py_buffer`, and small objects are prefetched ahead of hashing. With those
`crumbs`, as above, went from 3.64 s to 3.24 (medians of three, and the worst run was worse). A free of objects that are only on
their owner's node is one trip instead of three: 21 µs became 9.

What is left waits on memory, and varies with the machine's other load. Medians of `put_many` ran from 25 to 54 ms, and of `get_many`
from 62 to 140; the old code gave 41 to 63 and 74 to 191. So neither aim is safely met on this machine.

## Beside Ray 2.61
`plasmid bench calls --runs 3 --threads 1 16 --workers 4 --against ray`, at one of the slower times:

| | Plasmid | Ray | Times faster | Aim |
|---|---|---|---|---|
| put | 3.1 µs | 687 µs | 220 | 30 |
| local get | 9.2 µs | 103 µs | 11 | 5 |
| remote get | 42 µs | 5.7 ms | 136 | 20 |
| the same three, after a pause | 30, 156, 475 µs | 954, 491, 6,509 µs | 31, 3.1, 14 | |
| `put_many` | 39 ms | 14.3 s | 371 | 200 |
| remote `get_many` | 90 ms | 16.7 s | 185 | 200 |
| releasing those views | 9.7 ms | 3.4 ms | 0.35 | |
