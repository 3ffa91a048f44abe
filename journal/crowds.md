# Sixty-four workers on one node

**No longer stands:** the mapping and the hatches were [removed](removals.md) on 2027-01-05.

Sixty-four workers [did less than four](short-waits.md#sixty-four-workers). Their puts queued for the kernel's lock on the store's file, and
every get cost the node's one thread two system calls and a share of a third.

## Puts
| Option | Verdict |
|---|---|
| The bytes go in the ledger, and the node copies them | Not built: a second copy, on the one thread, and megabytes a worker outside the store |
| A writable mapping of the whole store | Not built: any stray pointer in any worker could reach any object |
| A writable mapping of the allotment's own pages | Built in d4cf8cd |

The claim and the seal are as before, so a worker may still die or freeze anywhere. No caller is given an address in the mapping, and a
forked child does not inherit it, so 1d holds. **It does cost some safety:** for 50 ms, a wild write in that process could land in up to 4 MiB
of the store, which are its own latest objects, or another's if the node has taken the room back early. So only a fast run has a mapping,
and the library's thread removes it when the allotment's time is up.

## Gets
| Option | Verdict |
|---|---|
| An index that workers read | Not built, for [the same reasons](small-calls.md#not-built-a-get-with-no-message) as before |
| The library keeps the pins of views that have ended | Not built: it helps only a second get of one object, and would hide a free |
| A ring for all messages, with the socket as its doorbell | Not built: descriptors, back-pressure and a worker's end would each need a second way |
| A hatch (2 KiB of shared memory for messages), used only while its reader spins | Built in 6b074dc |

A hatch needs no doorbell, since a reader closes it before it sleeps, and whatever it refuses goes over the socket as before.

With the first version, 64 workers made 144,000, 288,000, 610,000 and 468,000 gets a second, and 4 made 451,000 and 712,000. Two fifths of the
node's time was then waiting for cache lines that workers had written, one after another. It now asks for all of them before it reads any.

## The result
`plasmid bench calls --runs 1 --calls 1000000 --threads 1 16 --workers 4 64`, in turn, on 906410b and on these changes, on an idle
32-core Xeon virtual machine. Other changes lie between the two.

| Thousands a second | Before | After |
|---|---|---|
| puts, 1 thread | 316, 221, 141 | 261, 318, 339 |
| 16 threads | 154, 188, 161 | 249, 253, 209 |
| 4 workers | 560, 571, 294 | 847, 905, 820 |
| 64 workers | 354, 350, 202 | 1,149, 1,494, 825 |
| gets, 1 thread | 39, 81, 22 | 220, 305, 174 |
| 16 threads | 43, 76, 40 | 230, 194, 198 |
| 4 workers | 73, 223, 131 | 758, 612, 554 |
| 64 workers | 171, 169, 38 | 798, 732, 658 |

| µs | Before | After |
|---|---|---|
| local get | 9.4, 10.8, 14.6 | 4.2, 6.0, 4.1 |
| put after a pause | 43, 43, 64 | 62, 49, 44 |
| local get after a pause | 193, 205, 360 | 258, 150, 241 |
| remote get after a pause | 484, 351, 538 | 477, 482, 479 |
| `put_many` of 20,000, ms | 37, 50, 39 | 54, 57, 41 |
| remote `get_many`, ms | 175, 110, 121 | 116, 157, 180 |

A later run of 6b074dc had 1,005,000 and 1,838,000 puts, and 729,000 and 675,000 gets, for 4 and 64 workers. Three more pairs with
`--runs 5` put `put_many` at 37, 47 and 36 ms before and 41, 37 and 35 after, and `get_many` at 100, 126 and 151 before and 104, 90 and 92 after.

So the convoy has gone, but 64 workers get no more than 4 do: the node's one thread still enters every object and answers every get.
Python threads gain nothing from each other, since these calls keep the GIL, and handing it over would cost more than the call. A call after
a pause is no faster. It is the waking of one to three processors, and nothing may spin while idle.
