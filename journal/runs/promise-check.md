# The promise check for version 1.0

**At e5dea2e, 5,597 faults and 8.1 million calls showed no wrong bytes, no lost data, no hang and no crash.** Three lesser violations remain, and are [listed below](#violations-at-e5dea2e).
This page belongs to [the record on the fault test](../fault-test.md). Someone who had not written the system listed its promises from the README, the
[guarantees](../../docs/guarantees.md), the pages on datasets, durability, memory and queues, and [the threat model](../../SECURITY.md), before reading the project's checker. The timeout `T` is 2 s.

## What was run
The fault test has no racks, datasets, resets or damaged packets, and it never cuts only a pair of nodes. So a second driver and checker were written for those. They are not in the repository.

| | The fault test | The second driver |
|---|---|---|
| Cluster | 8 nodes | 9 nodes in 3 labelled racks, behind a router, at 300 Mbit/s |
| Rounds | 48, half with `--encrypt` | 40, half with `--encrypt` |
| Faults | 3,453 | 2,144 |
| Calls | 3,050,837 | 5,055,950 |
| Share of the hosts' time spent waiting for a core | 11%, which is taken off every wait | 2%, which excuses nothing |

The second driver's faults were 462 kills and 381 freezes of nodes (a rack counts as three), 111 kills or freezes of workers, 134 drains, 87 spells of damaged packets,
and 333 storms that reset 158,710 connections. It also cut off 155 nodes and 238 racks, and cut 243 nodes from only some of the others. About half of the cuts were one-way.

The fault test ran as follows, with `S` at 3000, 4000, 5000 and 6000. Each line ran again with `--encrypt`, and a seed greater by 2.

    plasmid bench faults --rounds 2 --seed $S
    plasmid bench faults --rounds 2 --seed $((S + 4)) --scarce
    plasmid bench faults --rounds 2 --seed $((S + 8)) --bad-disks

The second checker caught each of 28 deliberate corruptions of a record. With the labels taken off the nodes, it reported 6e broken 577 times in one round.
Without `--encrypt`, its packet capture found the payload in every round.

## The promises
The counts are how often a rule was at stake.

| Promise | The fault test | The second driver | Violations |
|---|---|---|---|
| 1a to 1c: right bytes, or a typed error | 10.9 million objects, 75,733 of them hit by a flipped bit | 4.2 million objects | one error of the wrong type |
| 1d, 10f: views and open files never change | 167,518 | 68,191 | |
| 2: every error has a cause | 5.3 million failed objects | 542,366; and 261,878 objects were served during resets | |
| 3a, 3c: errors come within `T` | the slowest took 1.82 s | 1.81 s | |
| 3b: nothing is served after a free or the owner's end | 601,184 | 333,276 | |
| 3d: a failed gather is not held back | 24,729 | | one |
| 4a, 4c: the budget holds, and memory returns to zero | 152,334 samples, 384 nodes | 136,634 samples, 360 nodes | |
| 5a: pushes keep their order | 45,416 | 113,780 | |
| 5b: a stalled node delays no push to another | | 12,768 | six |
| 6a to 6c: copies are made and repaired | 109,590 | 171,595 | |
| 6e: copies are in different racks | | 189,757 answers with no fault, 159,988 with a third rack suffering, and 6,824 after a repair or a silence; 5,373 objects were served with the home's whole rack out | |
| 7a, 7b: detached objects and scopes | 88,787 | a quarter of the objects were detached | |
| 8a, 8b: draining | 1,873 reads after a drain and a kill | 20,147 | |
| 9d to 9g: quotas, adoption, spilling and wiped disks | 22,217; 1,652; 6.1 million; 1,039 | | |
| 10a to 10c: a path gives one current version, read once | | 54,064 opens, and 537 reads of the master copy with no fault | |
| 10d: a dataset lasts, is repaired across racks, and is freed | | 91,979 opens; the slowest `ObjectLost` took 1.47 s | |
| `--encrypt` shows no payload or file name | | a sample of the packets in 20 rounds | |

Not checked here: equal shares of a link (5b), `--full-timeout` (3e), `--orphan-time`, a refused drain (8c), fragmentation (9c), a disk that is full or hangs, 9i,
`plasmid run` (10f, 10g), the eviction and permissions of datasets (10e), forged manifests (10h), and the rest of the threat model. The budget's check trusts the node's own counter.

## Violations at e5dea2e
- **A scatter raised `ObjectLost` where `ObjectCorrupt` was due (1b),** at seed 4007 with `--scarce --encrypt`. A bit flipped in the sender's staged copy, which the sender then dropped.
  Only the destination's fetch remembers the mismatch, and it starts afresh if a full store takes back the push's room. Forcing that sequence gave the wrong error 4 times in 4, and without the last step 0 times in 16.
- **A failed gather took `1.25 T` beyond its stalls (3d),** at seed 6003 with `--encrypt`. It ran for 3.1 s on a busy link, and its 115 sound objects came to 8.7 MB, one of them of 5.7 MB.
  They were probably still arriving, but the record cannot show that.
- **Six pushes between sound nodes took 1.0 to 1.7 s (5b).** In the four that were traced, the sender had a slow put under way, whose further copy was probably waiting for a source that the destination could not reach.
  The two share a queue. The guarantees now list that wait, for repairs, under "Not promised".

## What the first pass found
The same check at add3ed6 found the following. The fault test passed there, with 1,274 faults.

| Violation | Cause | Outcome |
|---|---|---|
| With one pair of nodes cut, opening a dataset raised `ObjectLost` though the reader could reach its holder (10d): 1 to 4 opens in 40 | The reader took its keeper's census for its own | Fixed in d9c0e10 |
| With the same cut, a dataset's put raised `StoreFull` after up to `6 T`, beside seven empty nodes: 4 to 6 puts in 40 | The same; and a node that had failed to fetch counted as full | Fixed in d9c0e10 |
| A push to a node that answered raised `NodeUnreachable` under resets every 30 ms | A limit of 100 restarts | Fixed in 01d0565 |

## Loose ends of the check before
- The slowest `ObjectLost` had taken 1.99 s. It now took 1.82 s, of 9,081.
- Gets among sound nodes had taken `1.5 T`. In the fault test, whose links are often full, the gather above did so again. In the second driver the slowest of 1.3 million took 0.83 s.
- A master copy was again read twice, once in 323 reads that came within `T` of a heal. The call began 0.14 s after a cut of 0.3 s, when TCP was probably still backing off. 10b asks for answers within `T/10`.
- `bad_blocks` rose by 1 or 2 without damage, each time as a frozen reader thawed. The sender had reused memory that was still queued for that reader. The checksums caught it, and the metric's help now says so.

## Repeated after the sender's last changes
At 330185f, two more runs made 2,769 faults and 3.8 million calls. The only violations were 3 of 6,824 pushes that took 1.34 to 1.51 s (5b), two of them behind a further copy.
The slowest error took 1.81 s of 2 s. The hosts were stalled for 28% of the time, which the fault test excuses, so its timings prove less. `bad_blocks` reached 3 and 7 as frozen nodes thawed.
Reading the change also showed that lone reads could starve a bulk get, which 41f640a fixed. Broadcasts at 5 Mbit/s with `--timeout 5s` failed in 0 of 600 runs at 330185f, and 0 of 441 at 41f640a.

At 41f640a, one more run (seeds 73000 to 73011) made 1,375 faults and 2.0 million calls, with no violation. The slowest error took 1.81 s. One run is too few to say that the rare violations above are gone.
Another 300 of the slow broadcasts all succeeded.
