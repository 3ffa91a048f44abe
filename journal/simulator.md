# The simulator

## The problem
The node had been written in one go, and its failure handling depends on timing that tests on real processes reach
rarely: a cut that ends one tick before a deadline, a dial that crosses a reset. The first 990 seeds had 47 failures, and
the first hour gave some twenty bugs, which [bugs-found.md](bugs-found.md) lists. [docs/testing.md](../docs/testing.md)
says how to use it.

## Choices
- **Real frames and real bytes.** Passing messages as values would have been cheaper, but the bugs that give wrong bytes
  live in where a piece lands and when a pin goes. Payload is read from the sender's store only when the receiver reads
  it. Two things keep this cheap: each object is a slice of one block of noise, and stores' pages are reused between seeds.
  A seed took about 9 ms of one core, before replicas and spilling were added.
- **The shell is imitated, not run.** `Network` and `Greeter` call the kernel directly, so `tests/sim/shell.cc` repeats
  their rules. That is a copy to keep in step, and it has been out of step once. It was worth modelling the handshake and
  TCP's timers all the same: five of the bugs were there.
- **Checks see only what crosses a node's edge, and its table of copies.** They keep their own record of outages, and ask
  of each error whether that record explains it. This found more than all the checks on bytes, which found nothing.
- **Faults aim.** They follow closely on calls and hit the nodes that those involve, and a quarter of them last just under
  half the timeout, the longest that must go unnoticed.

## Where a promise had to be reworded
These could not be kept as they were written. Each is now under "Not promised", and the checks allow exactly that.
- On a link so slow that messages wait behind payload, 2b (slow is not dead) and 3a (an error within `T`) conflict.
- A second holder that falls silent while the first is being given up on cannot have `T/2` of grace too.
- A thaw or a heal delivers old answers, and a node cannot tell them from new ones.
- One frozen peer can fill the smallest budget, and hold up the fetches behind it.

## Wrong guesses
- The simulated link first sent one write for each turn, so a queue of tiny messages crawled and looked like a dead node.
- Unequal shares were first measured from the start, where the first destination to ask takes a whole window: 2.6 MB of
  the difference was that. Of what remained, a smoother estimate of latency made it worse (the 98th percentile rose from
  1.8 to 2.3 MB), and carrying credit over a stall changed little. Keeping a few pieces in flight to a peer that still
  delivers took the 98th percentile from 1.0 to 0.74 MB in 6 MB. It did not remove the tail: 2 of 990 such runs
  still differed by more than a quarter, on a link of 49 MiB/s with objects just under 256 KiB in the one that was traced.
  Measuring only after the start hid that head start, so the first check is back beside the second. With the sender's
  window kept near its size, it fails 1 seed in 30,000 (27770: 8.45 against 6.35 MB).

## The long runs
`simulate --seeds 100000 --jobs 8`, which has 100 seeds of 1,000 nodes, was run twice. The first run had 20 failures. One
was "wrong bytes", and was the check's own error: it looked in memory for an adopted copy that was on disk. Nine were
false errors from `copies=2`; the one that was traced took a slow holder for dead.
After those and other fixes, the second had **13 failures**, in 145 s, over 450 million events,
19.9 million answers and 567 GB of payload. None is of bytes, views, the budget, leases or leftovers. They were:

| Seeds | What happens |
|---|---|
| 31261, 52004 | `copies=2` among full nodes waits one `--full-timeout` for each node in turn (traced in the first) |
| 23807, 75834, 86780, 93467 | a false `OwnerDied`. In the first, a swarm's `Watch` and `Locate` traffic alone fills a link of 190 kB/s |
| 55798, 87500, 95521 | a `get` ends late |
| 9606 | a push's error is just late, since payload kept arriving over a one-way cut |
| 6671 | a false `NodeUnreachable`: a pause of 0.49 timeouts, and then a handshake silently lost |
| 95924 | a pushed object failed, its `Refused` was lost in a reset, and it then arrived after a later one |
| 10221 | two destinations' shares are 28% apart over 6 MB |

The first two rows, one cause of the third (seed 87500), the lost `Refused` and one cause of uneven shares have since been
fixed; see [bugs found](bugs-found.md) and [the sender's window](sender-window.md). Any change to the code changes what a
seed does, so that 9606 and 6671 now pass proves nothing.

At 9828ce7, with the check of equal shares made strict again, the run stopped at its tenth failure, after 79,046 seeds.
**These are open.** None is of bytes, views, the budget, leases or leftovers.

| Seeds | What happens |
|---|---|
| 10728, 27770, 41238, 55231 | two destinations' shares are about 2 MB apart after 6 to 8 MB |
| 23871, 53304 | an error is late, after several overlapping cuts. So are 80592 and 97108, in a run just before |
| 28050, 58307 | `copies=2` fails because the scatter's node was killed earlier; the check may be at fault |
| 75834 | a false `OwnerDied`, with the owner's link slowed to 290 kB/s after three cuts |
| 79043 | `copies=2` succeeds on an old `Stored`, after a pause so long that the replica was dropped as an orphan |

## After silence was dated by the question
79043 was fixed, and 28050 and 58307 were the check's fault. The checks then lost most of their excuses
([proof of life](proof-of-life.md)). Under the stricter checks, 100,000 seeds had **11 failures** in 364 s, over 445 million events.
None is of bytes, views, copies, the budget, leases or leftovers. **These are open**, and the list above is out of date.

| Seeds | What happens |
|---|---|
| 2999, 67999, 73999 | a false `OwnerDied` at 1,000 nodes. In the first, all of them turn to an owner on a link of 190 kB/s |
| 9786 | a false `OwnerDied` with 40 nodes, an owner on 107 kB/s, and a cut of 0.46 timeouts |
| 32174, 69385, 75098, 79598, 99429 | a `get` ends late |
| 27770, 53552 | shares are over 2 MB apart after 8.5 MB |

The earlier run had no failure at 1,000 nodes. Questions now overlap, which loads a swamped owner more; that may be why.
Four have since been traced. For the false deaths see [swamped nodes](swamped-nodes.md), and for the shares
[the sender's window](sender-window.md).
- **67999.** Starving nodes watch the source again at every tick, and each answer names 15 others. With 1,000 nodes and a timeout of
  2 s that is more than its 2.4 MiB/s link carries, and the owner's answers wait behind them. They should back off.
- **2999.** The slow node is the owner and also a reader. Its own search pings and watches every holder, 11,000 messages in all, and its
  answers as an owner wait behind those. A search should ask only a few holders at a time while any of them answers.
- **99429.** A stream names a lost object several times, and searches for it anew each time, at 0.35 timeouts a search.
- **79598.** The get succeeds, at 1.03 timeouts, though the reader is cut off from the owner: the holders vouch for it.

## Two fixes that cost deadlines
100,000 seeds now have **16 failures**: the list above without 32174, and six more late errors. All were open then.

| Seeds | Late since |
|---|---|
| 51722, 62725, 64321 | a fetch is again told of holders that only might have a copy (597f1e5), which the directory fuzzer demands |
| 40239 | a search waits for the owner to say why a holder has denied it (7806a3f). Two more went once it stopped waiting for what the owner had already said |
| 64924, 79116 | one of the changes since that list; not traced |

The late errors of both lists were then traced, and all but 75098 mended by [one deadline for each waiter](one-deadline.md), which lists what is left.

## At 1600abb
`simulate --seeds 100000` has **2 failures**, over 428 million events. The workload has changed, so the seeds above no longer mean the same.

| Seed | What happens |
|---|---|
| 4246 | a false `OwnerDied`: 4 ticks before the question, 3 behind payload on a slow link, and a cut of almost half a timeout add up to 17 |
| 73999 | the same with 1,000 nodes, where the owner's answers seem to wait behind those to everyone else |

Seeds 100,000 to 199,999 were last run before the final fixes. [One deadline](one-deadline.md#runs) lists what they left open.

Both seeds of the table pass since [owners are blamed only on evidence](blaming-an-owner.md), which has the later runs.

## A second look at the changes to tests, from 906410b to a260f87
By someone who wrote none of them. The fault test's own rules were checked apart. No limit, timing or seed became easier.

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
`simulate --seeds 100000` has no failure, over 426 million events, and `tools/plant_bugs.py` catches all 62 plants.
The next 100,000 seeds have two late errors (3a), 126999 and 127514, which are not traced. Six of the fuzzers passed 10 million inputs each at
a1617a8, just before. The core's passed 1.5 million there, and has not had its 10 million since aca120a. The long run under sanitizers was not repeated.
