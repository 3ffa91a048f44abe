# Reading through a wave: the ref names two holders, and the steward only gives verdicts

2027-01-08. Stands.

## The problem
When one rack of ten fell silent, 120 of 120 surviving tasks failed, though every object had a living copy. A read waited for its owner, for a lease, and for the owner's list of holders.
[Jobs](jobs.md) replace the owner by a steward, but an heir appears only after about 7 s of a 10 s timeout, and a calm run takes 3.5 s. So no read that has a living copy may wait for any verdict on any node.

## The design
1. **No owner and no lease.** A `Read` of a job's object watches only the node that it takes bytes from.
2. **The ref names the second holder,** by a digest of 3 bytes. The answer to a put's `Replicate` already had an unused address for each object, so the hint costs no message.
3. **A stall is enough.** The `Receiver` already called a peer stalled after 150 ms without a byte, and that began a `Search`. The search now asks the second holder in the same round as the steward.
4. **An unanswered subscription is a stall too.** A swarm grants nothing until its holder has answered, so the `Receiver` never sees that silence. After 150 ms such a fetch starts its search, if its ref has a second holder.
5. **Objects leave a shared swarm when they turn.** A home's partners take turns, so no other node has the whole list.
6. **A later read goes straight to the second holder** if the view has the home as anything but up.
7. **`ObjectLost` needs a complete list from the steward,** asked for after the last no, that names no node which has said no. Without one the read waits for as long as the timeout allows, and asks all members itself every four ticks.

The swarm's choice of neighbours and the receiver's windows did not change. Overdue grants already leave their window, and blocks that a stalled neighbour owes already go to others.

### Instead of L2, L3, O1 and O6 to O9
The protocol had each member remember every no that it gave, with five more rules for new lives, fetches under way and clocks. None of that was built.
The steward calls the roll instead, and a reader treats a list as final only by rule 7. Members keep no state for readers.

## Measurements
No task of 120 failed in any run of `plasmid bench wave`. The first two rows alternated on 32 idle cores, at 1816fe61. All other figures here are from a machine under other load.

| Variant | Calm wait | Wait in the wave | Ratio (goal 1.3) | Later reads over calm (goal 1.5) |
|---|--:|--:|--:|--:|
| **Silent rack** | 3.03, 2.91, 3.05 s | 3.19, 3.11, 3.27 s | **1.05, 1.07, 1.07** | 1.02, 1.02, 0.97 |
| The same, with no second holder in refs | 3.06, 3.13, 3.09 s | 5.13, 5.25, 5.50 s | 1.67, 1.68, 1.78 | 1.03, 0.98, 0.98 |
| Silent rack, ten cores | 3.22, 3.71, 3.89, 3.88, 3.21 s | 3.71, 3.61, 5.37, 3.56, 3.59 s | 1.15, 0.97, 1.38, 0.92, 1.12 | 0.82 to 1.16 |
| **Notice,** ten cores | 3.64, 3.38, 3.65 s | 3.76, 3.79, 3.66 s | **1.03, 1.12, 1.00** | 1.02, 1.15, 1.02 |

The run of 1.38 misses the goal, and its cause is unknown. The machine's load was over 100 at the time.

One reader on loopback, whose home and steward have just been frozen, with a timeout of 10 s:

| Read | Home is well | Home is frozen | The same without rule 4 |
|---|--:|--:|--:|
| 1 KB | 0.2 ms | 152 ms | the same, since it has no swarm |
| 20 MiB | 9 ms | 159 ms | not measured |
| 2,000 objects of 20 KB | 23 ms | 174 ms | 1,496 ms |

The gains of rules 5 and 6 were not measured by themselves.

The main job in a job with one copy (`--in-job 1`), in three alternating runs:

| Workload | Owned by workers | In a job | Ratio of medians (goal 1.05) |
|---|--:|--:|--:|
| `rack`, warm, at 2.5 Gbit/s | 4.11, 4.03, 4.12 s | 4.04, 4.04, 4.01 s | 0.98 |
| `cohort`, 30 nodes, 2,000 arguments | 1.31, 1.27, 1.37 s | 1.23, 1.53, 1.15 s | 0.94 |

Single calls, on four nodes: a put of 1 KB takes 43 µs in a job with one copy against 19 µs outside, because it first asks for its id and cannot travel in one request. With two copies it takes 184 against 207 µs.
Making and ending a job takes 0.25 ms. With a million objects, `jobs()` takes 0.2 ms, `refs()` 0.6 s and `end_job()` 15 ms.

## Wrong guesses
- **That the swarm would need repair.** We expected the loss of the seeder, with a fifth of the index sent, to need new rules. It needed none: the few nodes that the seeder served stall, find the second holder, and feed the rest.
- **That a reader could simply wait for the heir.** In 2.5% of the simulator's seeds a cached or moved copy was in reach while no steward was, as across a partial cut. Hence the question to all members.
- **That old silence should count against a new search.** A get that began just after a long cut had healed gave up at its home's first no, without one `Lookup`. Every search now lasts long enough to ask the members. That has [a price for very long gathers](bugs/transfer-huge-gather-fails-late.md).
- **That a new steward deserves two more ticks.** A node that is cut off sees one heir after another go down, so its reads ran past the timeout. So did those to which an heir named a long-dead holder at the last moment.
- **That a test of three objects covered rule 4.** Their sizes made no shared swarm, and the timer was set before such a swarm exists. Only timing a list of small objects showed the 1.5 s.
- **That any no is news.** A restarted home's first no gave the search a new timeout, though nobody had counted on that node. Now only the no of a node that had seemed to hold the object does.

## Open
- Two of the simulator's seeds, 17000001411 and 17000001527, still give a late `ObjectLost`. The first is a gather in slices, at 1.05 `T`, and the second was not traced.
