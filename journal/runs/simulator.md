# Runs of the simulator

These belong to [the record on the simulator](../simulator.md), and are in order. Any change to the code changes what a seed does, so a seed means something only at its commit. "Open" means open at the time.
[Known issues](../../README.md#known-issues) lists what is open now.

## The first long runs
`simulate --seeds 100000 --jobs 8` includes 100 seeds of 1,000 nodes. The first run had 20 failures. One was "wrong bytes", and was the check's own error: it looked in memory for an adopted copy that was on disk.
Nine were false errors from `copies=2`, and the one that we traced took a slow holder for dead.

The second run had **13 failures**, in 145 s, over 450 million events, 19.9 million answers and 567 GB of payload. None was of bytes, views, the budget, leases or leaks.

| Seeds | What happens |
|---|---|
| 31261, 52004 | `copies=2` among full nodes waits one `--full-timeout` for each node in turn (traced in the first) |
| 23807, 75834, 86780, 93467 | a false `OwnerDied`. In the first, a swarm's `Watch` and `Locate` traffic alone fills a link of 190 kB/s |
| 55798, 87500, 95521 | a `get` ends late |
| 9606 | a push's error is just late, since payload kept arriving over a one-way cut |
| 6671 | a false `NodeUnreachable`: a pause of 0.49 timeouts, and then a handshake silently lost |
| 95924 | a pushed object failed, its `Refused` was lost in a reset, and it then arrived after a later one |
| 10221 | two destinations' shares are 28% apart over 6 MB |

The first two rows, one cause of the third (seed 87500), the lost `Refused` and one cause of uneven shares were then fixed. Seeds 9606 and 6671 later passed, which proves nothing.

At 9828ce7, with the check of equal shares made strict again, the run stopped at its tenth failure, after 79,046 seeds. None was of bytes, views, the budget, leases or leaks.

| Seeds | What happens |
|---|---|
| 10728, 27770, 41238, 55231 | two destinations' shares are about 2 MB apart after 6 to 8 MB |
| 23871, 53304 | an error is late, after several overlapping cuts. So are 80592 and 97108, in a run just before |
| 28050, 58307 | `copies=2` fails because the scatter's node was killed earlier; the check may be at fault |
| 75834 | a false `OwnerDied`, with the owner's link slowed to 290 kB/s after three cuts |
| 79043 | `copies=2` succeeds on an old `Stored`, after a pause so long that the replica was dropped as an orphan |

## After answers were dated by their questions
Seed 79043 was fixed, and 28050 and 58307 were the check's fault. The checks then [lost most of their allowances](failure-handling.md). 100,000 seeds had **11 failures** in 364 s, over 445 million events. None was of bytes, views, copies, the budget, leases or leaks.

| Seeds | What happens |
|---|---|
| 2999, 67999, 73999 | a false `OwnerDied` at 1,000 nodes. In the first, all of them turn to an owner on a link of 190 kB/s |
| 9786 | a false `OwnerDied` with 40 nodes, an owner on 107 kB/s, and a cut of 0.46 timeouts |
| 32174, 69385, 75098, 79598, 99429 | a `get` ends late |
| 27770, 53552 | shares are over 2 MB apart after 8.5 MB |

The earlier run had no failure at 1,000 nodes. Questions now overlapped, which loads a swamped owner more, and may be why. We traced four:

- **67999.** Starving nodes subscribe to the source again at every tick, and each answer names 15 others. With 1,000 nodes and a timeout of
  2 s that is more than its 2.4 MiB/s link carries, and the owner's answers wait behind them. They should back off.
- **2999.** The slow node is the owner and also a reader. Its own search pings and subscribes to every holder, 11,000 messages in all, and its
  answers as an owner wait behind those. A search should ask only a few holders at a time while any of them answers.
- **99429.** A stream names a lost object several times, and searches for it anew each time, at 0.35 timeouts a search.
- **79598.** The get succeeds, at 1.03 timeouts, though the reader is cut off from the owner: the holders vouch for it.

## Two fixes that made errors late
100,000 seeds then had **16 failures**: the list above without 32174, and six more late errors.

| Seeds | Late since |
|---|---|
| 51722, 62725, 64321 | a fetch is again told of holders that only might have a copy (597f1e5), which the directory fuzzer demands |
| 40239 | a search waits for the owner to say why a holder has denied it (7806a3f). Two more went once it stopped waiting for what the owner had already said |
| 64924, 79116 | one of the changes since that list; not traced |

[One deadline for each waiter](failure-handling.md#2-one-deadline-for-each-waiter) fixed all the late errors of both lists but 75098.

## At 1600abb
`simulate --seeds 100000` had **2 failures**, over 428 million events. The workload had changed. Seeds 100,000 to 199,999 had last run before the final fixes.

| Seed | What happens |
|---|---|
| 4246 | a false `OwnerDied`: 4 ticks before the question, 3 behind payload on a slow link, and a cut of almost half a timeout add up to 17 |
| 73999 | the same with 1,000 nodes, where the owner's answers seem to wait behind those to everyone else |

Both passed once [owners were blamed only on evidence](failure-handling.md#4-blame-an-owner-only-on-evidence).

## A review of the changes to tests, from 906410b to a260f87
The reviewer wrote none of them. No limit, timing or seed had become easier. The fault test's rules were [reviewed separately](fault-test.md).

| Change | Verdict |
|---|---|
| 974e80a: messages behind a node's own frame excuse a deadline | Right: "Not promised" says behind payload, not in a socket, and the bound is the same `T/20`. In 3,000 seeds it excuses the same 2,972 of 34,840 looks at a deadline as before |
| b89dab2: a failed disk may be a holder's, and a free is no loss | The node that is blamed must still have had a failed read. The second is stricter |
| 6a: a scatter whose copy goes bad gives a reader's error | It names a case that the promise had left open. No other promise was reworded |
| 5204a35: a seeder's test drops its copy as damaged, not freed | The same assertion. A free now has an answer and a test of its own |
| 59cbe2d: the wide scatter's test has smaller objects | It still demands that two threads start and end, and checks every byte |
| 25642de: a gather's test no longer saw that the one in front still waits | Put back |
| 064336a: `AHoldersWordDoesNotStandIn...` | Unchanged, but now true only while the owner's node is not connected, and renamed to say so. A new test covers both cases |
| Six planted bugs that were reworded | Five are caught. "Old answer counts as new" was not, in 10,000 seeds, even with its old reach. With a new ambush it fails seeds 241, 500 and 663 |

## At 07c867d
`simulate --seeds 100000` had no failure, over 426 million events, and `tools/plant_bugs.py` caught all 62 planted bugs.
The next 100,000 seeds had two late errors (3a), 126999 and 127514, which were not traced. Six of the fuzzers passed 10 million inputs each at
a1617a8, just before. The core fuzzer passed 1.5 million there, and had last had its 10 million at aca120a. The long run under sanitizers was not repeated.

## At d6b3120
`simulate --seeds 200000` failed only at seed 34261.

## A million seeds, for version 1.1
`simulate --seeds 1000000` also brings 50,000 ambushes and 100,000 seeds with racks. **At 9fde8a6, 6 of those 1,150,000 runs failed**, over 5.7 billion events and 7 core-hours on a busy machine.
All six are known issues, and none was of bytes, copies, the budget, leases, leaks or a hang. Each job needs up to 3 GB for the seeds of 1,000 nodes.

| Seeds | What happens |
|---|---|
| 404999, 561999, 889999 | a false `OwnerDied`: [the source of a broadcast has 108 to 205 KB/s](../bugs/transfer-too-slow-for-its-crowd.md) |
| 163627, 857098 | a late `OwnerDied`: [a frozen owner's node is paused during a dial, and cut off](../bugs/transfer-frozen-owner-behind-a-cut-dial.md) |
| 1000023615 | a late error: [an owner dies before a gather's later slice has begun](../bugs/transfer-later-slice-meets-a-second-failure.md) |

Two sweeps before it were stopped for the sake of fixes.

| Commit | Seeds | Failures |
|---|---|---|
| c1cf56c | 0 to at least 562,000 | [73999](../bugs/transfer-slow-answer-ended-an-owners-time.md), 163627, [330911](../bugs/pushes-first-stalled-block-cost-two-waits.md), 505999, 561999. Run singly: [620999](../bugs/transfer-slow-peers-were-reset-for-ever.md), which hung, 719999, 857098 and 889999 |
| fe6760d | 560,000 to 789,999, and 20,000 more | 561999, [599220](../bugs/transfer-simulator-missed-a-scattered-copy.md) |

Seed 505999 has passed since by a shift, and not by a fix. At c1cf56c, `tools/plant_bugs.py` caught all 76 planted bugs, and no seed of the first 10,000 failed with nothing planted.

At 7236c34, the first 100,000 seeds failed only at 56557, and the six above still failed. A gather now counts pages that an adopted object shares with its original once, so it waited for room where the check
still demanded `StoreFull` at once. The check now also accepts the wait, but only if the gather fits with such pages counted once.

**At b991199e, 13 of the million seeds' runs failed,** in two sweeps that overlapped by a few thousand seeds. The six above were among them. The other seven were new, and have been fixed:
three waits that hung (217717, 558551 and 563759), and four answers of `locations` that named a dead holder for too long (2000015851, 2000016386, 2000037328 and 2000093845).
Seed 1000023615 has been fixed too, and 150808 [has failed since](../bugs/transfer-holder-named-late.md). The million have not been run again.
At 33be5b7c, the first 200,000 seeds failed only at 150808 and 163627, so the 100,000 of `make soak` pass.

At 73b001e1, `tools/plant_bugs.py` caught all 76 planted bugs, and no seed of the first 10,000 failed with nothing planted.

**At d3c29227, 11 of the million seeds' 1,150,000 runs failed,** over 5.7 billion events. None was of bytes, copies, the budget, leases, leaks or a hang. Five had not failed in the last sweep, but all five fail at df9ec2a4 too.

| Seeds | What happens |
|---|---|
| 404999, 561999, 889999 | a false `OwnerDied` for [a very slow source](../bugs/transfer-too-slow-for-its-crowd.md) |
| 163627, 857098, and by their faults 257491 and 689370 | a late error: [an owner's node is paused during a dial, and cut off](../bugs/transfer-frozen-owner-behind-a-cut-dial.md) |
| 150808, and perhaps 929966 | a late error: [an owner pauses just when holders must be probed](../bugs/transfer-holder-named-late.md). At 929966 a holder is cut off and the owner's node then pauses, which was not traced further |
| 295719 | a false `StoreFull` [after an error of the disk](../bugs/store-read-loses-its-room-after-a-disk-error.md) |
| 567653 | a late error for [a stream's freed object](../bugs/transfer-stream-misses-a-free-before-a-failure.md) |

At 24ecd65a, `tools/plant_bugs.py` caught all 76 planted bugs.
