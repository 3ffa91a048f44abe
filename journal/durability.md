# The owner makes extra copies, repairs them and drains nodes, all as one job

2027-01-04, revisited three times. **Stands.** Since 2027-01-05 the owner's node probes holders with [the failure detector](failure-detector.md), and one refused connection means dead.

## The problem
Machines get rebooted and tasks are short. So objects need more than one primary, an owner that is not a task, and a way to empty a node. None of that may slow the main job, whose two million objects have one copy each.
[The document](../docs/durability.md) says how it works.

## The options
Each choice was made by reasoning, and only the winner was built.

| Chosen | Rejected | Why |
|---|---|---|
| First copies, repair, promotion and drain are one job: "too few confirmed primaries" | A separate path for `put(copies=k)`, which could make its copies side by side | The repair code runs on every such put, and not only on a bad day |
| Bytes move by pushes | A new kind of transfer | Windows, admission, checksums and retries come free. A record needs the size and checksum: 48 bytes instead of 40 |
| Copies go to the next nodes by address | Random placement, which spreads load better | Every node would soon probe every other. This way, a node that puts with `copies=2` probes one |
| Each confirmation names the holder's incarnation | Offering everything again after each reset | That costs work for each object, for an event that is usually harmless |
| A dead or restarted holder stays in the record, uncounted, and still gets the frees | Forgetting it | A scatter under way could land after the owner had forgotten, and never be freed |
| A drain has no state: the node lists its primaries to their owners at each poll | A protocol with steps | No lost message matters |
| A scope follows the thread or task, and leaves out detached objects | A scope over the whole connection, which would catch helper threads' objects | Two tasks on one connection would free each other's results. A leak is the smaller harm |

## The decision
We built the first column. Objects with one copy need no new message, and `Report` and `Stored` grew by 8 bytes a batch. An owner of a million objects went from 99 to 115 bytes each.
Wall times varied more between runs than between versions, so we counted instructions with callgrind, for a scatter, gather and free of 100,000 objects of 1 KB:

| Instructions, with start-up | Before | After |
|---|---|---|
| three nodes together | 2,219 million | 2,253 million |
| the Python worker | 822 million | 848 million |

In three runs on a busy machine, a `put` of 1 KB took 39 to 50 µs, a detached one 38 to 55, and one with two copies 166 to 218. `put_many` with two copies took 10 to 13 µs an object.

## Revisited: a home is demoted only on its own word
**The first design could lose data.** With full stores, the [fault test](fault-test.md) had five gets fail although the object's home was sound. In the clearest record, the owner was frozen for two timeouts. Three seconds after the thaw, the object was in the spill file of another node,
where the test flipped a bit, and the home had no copy.

1. An owner that thaws doubts the holders of its replicated objects. Doubt is kept for each node, so it also fell on objects with one copy.
2. A repair would ask the home to confirm first, but it avoided nodes that had lately been full.
3. So another node got the primary. The home was demoted, and being full, it evicted its copy.

Each step kept one primary, so the simulator saw nothing. Reading the code showed a second hole: a cached copy was promoted unchecked, so one flipped bit in any cache, and then a drain of the home, lost the object. We wrote a failing test for each first.

| Option | Verdict |
|---|---|
| Do not doubt objects with one copy | Cures this path only. A home that is cut off for a timeout is still demoted |
| Never promote for silence alone | A dead machine is silent too, and its objects' cached copies would be evicted |
| Never demote what was only silent | Every pause leaves a primary too many, until the object is freed |
| **The home is demoted only on its own word** | One bit in each location. What stood in is demoted when the home confirms again |

That is the rule of the whole system: only proof destroys data. It also keeps the ref's hint true, and the data where the user put it. A cached copy is now hashed again, 4 MiB at a time, before it counts as a primary.

A reader whose own disk failed also got `ObjectLost` with another holder up, because its unreadable copy was in the way. That copy cannot be dropped, since the disk may recover, nor overwritten, since a hung read may still write there.
So a new copy takes its place in the table, and the old one comes back if the fetch fails.

## Revisited on 2027-01-05: copies go to another rack
The next nodes by address usually share a rack, so `copies=2` did not survive a switch. Each node knows its own `--rack`, but `--peers` has no labels, and no node talks to all the others.
Only the last option was built (f7f17cd). The others' figures are counted, for 15 racks of 40.

| Option | Round trips to leave a rack | Why not |
|---|---|---|
| Labels in `--peers` | 0 | Operators would keep each label in two places |
| Every node asks every other at its start | 0 | 360,000 connections, and idle nodes would no longer be silent |
| The next by address declines if it shares the rack | 20 on average, and up to 40 | The first node of each rack would take the copies of 40 |
| Try the nodes 1, 2, 4, ... addresses away | 1, with 7 probes | The first node of a rack would take the copies of six, and half of the nodes none |
| **Step 38% of the way round, and probe the candidate** | 1, once for each owner and home | |

A fixed stride is a permutation, so each node is the first choice of one other. The golden section keeps the second and third steps far from the first, and works as well when addresses have nothing to do with racks.

This applies only if the owner's node has a label. A node names its rack in a separate message, so unlabelled clusters place copies and send bytes as before. The search looks at 64 candidates at most, or `copies=3` in two racks would connect every owner to every node.
It gives up on racks after four refusals, or a full rack would use up a put's eight tries. A dataset's keeper already polls every member, so it learns the racks from those answers, and ranks the first node of each rack first.

Each extra copy now crosses two uplinks. Copies that had to share a rack are separated again only if the holder that they stood in for returns with its copy.

## Revisited on 2027-01-05: repairs are found in steps
When a holder failed or returned, its owner went through all records at once, under the client's lock or in the node's loop. With 2 million records that took up to 0.8 s, nearly all of it in making a task for each repair.
This is the longest single event of a `Directory` with 2 million records of two copies, over three interleaved runs on a busy machine:

| | All at once (f7f17cd) | Tasks in steps |
|---|---|---|
| The home of 1 in 599 objects fails | 40 to 41 ms | 29 to 33 ms |
| That home returns | 37 to 38 ms | 0.4 to 0.5 ms |
| The home of all objects fails | 712 to 739 ms | 38 to 40 ms |
| That home returns | 680 to 802 ms | 3 to 4 ms |

Roles still change in one pass, and only if some holder has failed or restarted. Doing that in steps was not built: the news must reach a record before any later message does, so each record would need a version, and it has five spare bits.
The search for repairs then visits 16,000 records a millisecond while their queue is short, which also bounds the tasks in memory.

The pass costs 15 to 20 ms for each million records, which **misses the goal** of 25 ms at 2 million. Stuck repairs are still retried all at once, every timeout.

## The rules of a repair in full, and its races
1. If a member has a cached copy, the owner promotes that copy. The node hashes it again, in memory or on disk, before it confirms. If no primary is left,
   a copy on any other node is promoted too, but only until a member has one. That comes before any wait for room, and whatever the node has refused before.
   Holders that leave a probe unanswered for a tick are passed over for twice as many others, and a restarted home is asked whether it has a copy only afterwards.
   No new copy [evicts one that may be the last](../docs/durability.md#sparing-last-copies).
2. Otherwise the owner offers the object to the next node [in line](../docs/durability.md#where-copies-go). A node declines a copy or a promotion that would leave readers less than a quarter of its store,
   but retains a last copy until it is saved elsewhere. The owner insists only after up to 64 have declined, and waits for room only if no node has any, or 64 more have just refused. It then begins with those whose room is only in use. A node that is still full after that wait goes to the end of the line.
   A node that restarts twice while it is given copies is passed over. If two nodes cannot reach the source, the owner's own node takes the copy. If a candidate is silent though the view has it up, the owner probes the next ones, so that several silent nodes cost one timeout.
3. If there are too many primaries, the owner demotes the extra ones, which become cache [once that is safe](../docs/durability.md#giving-up-a-primary). A repair never deletes a copy. A home that was only silent keeps its primary,
   and the stand-in is demoted.

**Noticing a loss.** An owner takes a holder for dead when the [view](../docs/membership.md) has it down, or when it refuses a connection. An idle owner sends nothing.
The view does not show a cut between just two nodes. So the owner's node also pings each holder of objects with several copies every `0.4 T`, once for all its owners, and has them probe one that is late.
It sends at most 16 such pings a tick, so beyond 128 holders each is asked less often. A restart shows as a change in the holder's incarnation number.

| Race | Why it is safe |
|---|---|
| A free overtakes a new copy | The holder reports the copy like any other, and is told to drop it. |
| A holder restarts just after confirming | The confirmation carries its incarnation, and its next message carries a new one. |
| A holder restarts during a scatter | The owner asks that holder to confirm the copy, instead of forgetting it. |
| A silent holder returns | It counts again only once it confirms, since it may have dropped its copies as orphans. |
| A holder has dropped its copies as orphans | It remembers that, and tells the owner then, at its next report, when the owner's node pings it, and when a reader asks for one. The owner takes it for a restart. |
| A message is held up on an old connection | A node refuses a connection that began before the one that it has last used. |
| A reset loses an offer | The offer is made again, as in any push. |
| A reset loses `Leaving` or `Demote` | A drain asks again until it has no primaries. The owner repeats a `Demote` after each reset, until the holder has asked about that copy. |

## The rules for cache in doubt
Superseded in part: since version 3.0 [no such copy is evicted, and owners are asked only on demand](cache-in-doubt.md).

A loss can turn a cached copy into its object's last. Room goes by one order: a known last copy, a possible one, a second copy, other cache. [The manual](../docs/durability.md#sparing-last-copies) has the rules, and these are the reasons.

**When a doubt begins.** At first only an offer that followed a loss began one, so [readers and other jobs' copies evicted survivors](bugs/store-last-copies-were-evicted-after-a-crash.md). Now a broken link or a change of the view does too.
A reader waits for no answer, so the owners are asked at once if the store is over a quarter full. An emptier or overloaded node asks only when it must, since a round on 1,000 nodes can be 1,000 questions from each.
Doubting only the owners with a home on the lost node would be cheaper, but misses every object that a drain has moved.

**How it ends.** The owner has probed its holders anew, and finds a living primary for each object that this node has cached. Or it has not answered, and some member lists a sound primary of that very object.
A worker's own silent node need not list its own: they have ended with the worker, or will be back with it.

| Option for a silent worker's cache | Verdict |
|---|---|
| Every home says that it has kept all its primaries | Used until 2.0. A home that has drained or restarted never says so, and [one such home stopped all repairs](bugs/owners-silent-workers-cache-stopped-repairs.md) |
| It yields after `T` | Not built. A pause of `4 T` beside one crash would lose last copies, which `test_a_repair_spares_the_last_copies_of_an_owner_that_is_silent_for_long` forbids |
| Members list their primaries, object by object | Chosen. What stays in doubt then has no primary within reach |

That remainder can still fill a store, if a worker vanishes together with its homes. If no other node has room, it gives way once its node refuses connections. For silence, three limits were built, and independent testers (models) lost data with the first two:

| Silence that is enough | Commit | What was lost |
|---|---|---|
| `3 T`, at least 10 s | 991dc85d | 9 of 20 objects of an owner that was cut off for 18 s |
| None | c9e5427a | A job's result with two copies, whose repair was still waiting at a second crash `30 T` later |
| `4 T`, at least 30 s | 9bd032f8 | [The first kind, after a longer cut](bugs/store-silent-workers-last-copies-give-way.md), and the second within that time |

No silence is enough now. The last limit lost objects of both kinds, and the remedies below leave few repairs to wait. A vanished worker's primaries keep their room for just as long.

A stopping node's last copy outranks that cache, since it is lost for sure if the node is killed. Taking the room at once lost 3 of 20 objects to a pause of `2.5 T`, so it first waits 12 s. A longer pause can still lose them.

### Room for both
Two remedies avoid the choice. Neither was timed.

**A node with a disk shelters copies in doubt.** An eviction that comes to one marks it, and it is then spilled as a primary is. The mark ends with the doubt. It also lets unused datasets go first.
Retaining the copy was rejected by reasoning: only its owner's answer ends that, so a failed disk would leave the store full for an hour. A shelter in memory ends as soon as the disk could not take everything.

**One cached copy is enough.** A node whose repair is held up asks the members which copies they have in doubt too, and lets go of those. A node that has given such a list accepts them only from lower addresses, so no circle of holders can all let go.
Going by address alone would never free the lowest node. Accepting none after giving one would let only the first of 500 readers yield. The cost is that the remaining copy is unchecked, and a reader on its node can still evict it.

## Wrong guesses
- **That the next node would have room.** In the first rolling drain, replicas filled 62 of its 64 MiB, its readers got `StoreFull`, and one drain stalled for its whole minute. A node now declines a copy that would leave under a quarter of its store, and the owner insists only after several have.
- **That a refusal was easy to recognize.** The simulator broke a handshake, which looked like one, and the owner gave up on a live holder. Until the failure detector, it took two in a row.
- **That silent nodes could be tried one by one,** at 0.8 timeouts each. On 1,000 simulated nodes a put was still waiting after 264 s. The owner now probes eight more candidates for each that it takes for dead.
- **That one target which cannot reach the source proves failure.** Under a partial cut that was a false error, so up to eight are tried.
- **That an owner would become idle.** With no objects left, it probed the dead for ever. We saw that while reading for a fuzzer's failure, whose input turned out to be a forged ref.
- **That the simulator had caught a planted bug,** an unreported replica. That seed had found a real bug with slow links. 5,000 seeds passed with the plant, so a unit test held the rule until [the simulator learned to](simulator.md).
- **That all five failed gets came from promotion.** In one, the reader's own copy was damaged twice during one `verify`.
- **That any refusal but silence is the home's own word.** Its question can also time out behind other offers, which demoted a sound home in 3 seeds of 100,000. Only a drain, a failed disk or a quota now counts.
- **That the fetch around a failed disk was done.** Within 5,000 seeds, a report during that fetch said "gone", and the copy that came back was never freed. Later the home, which then has only a part, and its readers all waited for each other:
  1 round of 13 with `--bad-disks` hung, and none of 32 since. The first cure for that gave a false `ObjectLost`, which a review caught.
- **That choosing racks well was enough.** A stand-in for a silent home may be in the home's rack. In one of 10,000 seeds the other holder was drained just as the home returned, which left two primaries side by side. A returning home now displaces a primary in its rack.
