# Jobs: a steward keeps the directory, and only the holders keep the data safe

2027-01-08. **Stands in part:** [the catalog](jobs-in-the-catalog.md) has replaced recorders, the gossip of jobs, and rules F1, F3, J1, J2 and J4. [Homes now forward](forwarding.md) most puts, with no commit, which amends P1 and I3. Designed, model-checked in `tests/models`, and built in `src/core/jobs` (fe5de0b0). The other rules below are those of the code. [What changed from the design](#what-changed-from-the-design) has the differences, and 9f4a2a6b has the design as it stood.

## The problem
An object ended with its owner's node, whatever `copies` was. When one rack of ten went, 120 of 120 surviving tasks failed, though every object still had a copy, and a rolling restart lost every detached object.
Datasets avoided that with [a second durability protocol](datasets.md). The two protocols together account for 88 of the 510 bugs of version 1.1 (model-labelled).

A **job** is an id with a label, a number of copies and a quota. Its objects outlive their worker and their node. They end by a free, by the job's end, or with their last copy.
There is no consensus, since a cluster of spot machines may have no majority. Each node has a *view* of the members as up, suspect, down, draining or gone, and any view may be wrong for any length of time.

## The protocol
### State
A **share** is the objects that one life of one node has put into one job, with one number of copies. A share has an `OwnerId` of its own, made of that number and a counter that starts at random, and its objects count up from 1.
So a copy and a record need no field for their job, and neither has room for one. `detached=True` puts into the cluster's standing job, which never ends.

| Role | Who | State | Class |
|---|---|---|---|
| Member | every node | The living jobs, and the ended ones | `Ledger` |
| Holder | a node with a copy | Each share's job and owner's address. A *feed* of its changes for each steward that may count on it | `Shares`, `Reports` |
| Steward | the first in the share's ranking, by its own view | The directory: each object's size, checksum and holders. All of it can be rebuilt | `Steward`, `Roll` |
| Recorder | the steward, and the first four in the ranking that are not draining | The share's *freed set*: a bitmap in which equal words are kept once | `Frees` |

A share's **ranking** begins with its owner's address, in any life, unless that is down or gone. The members that are up or suspect follow, by rendezvous hashing. The node that made the share is its *founder*, and any other steward is its **heir**.
So all shares of a dead node have one heir, and a restarted node takes its own back. [The protocol](../docs/protocol.md#about-jobs) lists the messages.

### Rules
**Puts**
- **P1.** The founder records an object before its first copy is sent. With several copies, or on a draining node, those that a put sends are *provisional*: no heir hears of them, and a holder drops them once the founder has restarted, or is absent and has been silent for `0.8 T`.
  The put returns once `copies` nodes have said that theirs is a primary, and have confirmed the commit. A read, a vouch or a repair commits a copy too. A holder that the put went on without asks the founder every `T/2`.
  The home must confirm too, unless it has given way itself, as in a drain. If it is down, the put raises.
- **P2.** A put that raises, or whose worker ends, is freed by its node.
- **P3.** A draining node passes a put's copies on to others.

**Stewards**
- **S1.** A node that finds itself the heir of a share that it has heard of calls the roll, and each member's first answer is its census. It counts a holder only on a feed that it has heard from the start, which a *term* shows.
- **S2.** A holder feeds the steward of its own view, and any node that calls the roll.
- **S3.** A feed ends when its steward resigns, restarts or is found absent. One that begins again lists all copies, and voids what was said before.
- **S4.** A node that stops being the steward discards its directory. An object that a steward does not know is adopted, and is never taken for freed.
- **S5.** An heir with no heap for all the records repairs one window of 16,384 numbers at a time.

**Repairs and handovers**
- **R1.** A steward that sees too few primaries orders another, from any whole copy. A draining node refuses, and one that knows of the free or the end drops the new copy at once.
- **R2.** A steward that sees a surplus or draining primary names `copies` witnesses to its holder, and does so again every `2 T`. A healthy home ignores it, and reports that it is the home. That is only a hint, and so is everything else that a steward says but `Drop`.
- **R3.** A steward clears [a holder's doubt about its cache](../docs/durability.md#sparing-last-copies) only once it has recorded all that holder's copies. No home answers in its place, and no silence of an owner's node excuses a share.
- **H1.** A primary becomes cache only when `copies` other nodes have vouched, all in answer to this very handover. Nodes count by their proved address.
- **H2.** A node vouches only for a primary that it has hashed since it heard of that handover. It must have no handover of its own for that object, and must not be draining.
- **H3.** A node that is not draining ends its own handover when it is asked to vouch. All answers to that handover are then void.

**Frees and ends**
- **F1.** Every free is added to the freed set, and returns once the recorders in the caller's view have confirmed it, one of them on another node if one runs. Unless the steward says within a few ticks that it has told all holders, a recorder tells every member, once a tick for all callers. Failing that, the caller's node does. It also tells the holders that the steward or that recorder names as silent. A holder whose steward is suspect, or whose report had to be repeated, asks the recorders every `T/2` about the copies that it has yet to report.
- **F2.** A copy is dropped if its number is in a freed set that its holder or its steward has. Nothing else drops a primary but a job's end, damage, P1 and J4.
- **F3.** A node that keeps a freed set tells it to each new life among the recorders in its view, and sets merge by union. A node that has freed something has its set too, and tells it again when a new heir calls the roll.
- **J1.** A node takes a put only into a job that it knows as living. Unless it heard of the job from its maker, it first asks the members, those that are down too if no other knows, and raises unless one knows it as living and none as ended.
- **J2.** Making and ending a job tell every member. `end_job` returns when each has confirmed or has been silent for `T`. Each node also retells all its records to five neighbours, which reaches the rest.
- **J3.** A job that is not detached also ends on proof that its creator's connection has ended.
- **J4.** A node that is short of room drops its copies of a job that is not detached, once [every member agrees](ends-and-orphans.md#orphans) that nobody has used it for `--orphan-time`.

**Drains and reads**
- **D1.** A draining node takes no primary and vouches for none. It waits for no steward: it orders the missing copies and chooses its witnesses itself.
- **D2.** A drain is over when every copy has been vouched for, cached ones too, and its freed sets and jobs have been confirmed by the nodes that take its place.
- **L1.** A reader asks the ref's home, its second holder and the steward. Any whole copy serves, with no lease.
- **L2.** A steward that knows of no free and no copy calls the roll, once for all waiting readers. Its answer is final only when a whole call has passed with no report of that object, and no member has come, or has left without answering. It names the members that are silent or down, or have provisional copies, which the reader tries for itself.
- **L3.** A reader's node that hears nothing from the steward for `T/5` asks every member itself. Only those that have a copy, or know of its free, answer. Once the steward has timed out, all must, and the search ends when they have.

No clock bears on I1 to I4, but for J4, which counts as a crash of that holder.
Ends, and the freed sets of empty shares, are [bounded by their number](ends-and-orphans.md#ends), and not by their age.

## The invariants, and why they hold
**I1. Only a crash or damage costs a primary.** After a put has returned, and until somebody frees the object or ends its job, its primaries and those lost to crashes number at least `copies`.

By P1 there were `copies` primaries. By F2 none is dropped, since a freed set only ever gains numbers that somebody freed, and numbers are never reused. That leaves handovers.
Of those that have succeeded, take the one that began last. By H1 and H2, each of its witnesses had a primary and no handover at some moment after that beginning. To let go, a witness would need a handover that began later still, and none has succeeded.
So all `copies` witnesses have their primaries, or have crashed. The argument orders events but reads no clock, and uses no view and nothing that a steward says.

**I2. A free or an end lasts** while one node that knows of it survives and remembers it. Once views agree and messages pass, no copy is left.

The knowledge only grows, so it merges in any order. By F3 it reaches the first node in the ranking, which is the steward. By S2 each copy is reported there, even one that lands later, and by F2 it is dropped.
F1 puts the knowledge on four nodes if so many are in reach, and D2 keeps a rolling restart from wearing that down while four others are up. Until the news reaches it, a node may still serve its copy, as [promise 10d](../docs/guarantees.md#10-datasets) allows for datasets.

**I3. A put that raises while its node lives leaves nothing.** That follows from P2 and I2. By P1, so does one with several copies whose node dies before the commit.

**I4. At rest, an object that has any copy has exactly `copies` primaries,** given nodes with room. By S1, S3 and S4 the one steward's directory is then the truth, and R1 and R2 act on any difference.

**I5. No drain causes a false `ObjectLost`.** Some member has the object when a roll call begins. If the steward has its record, it names that member, and its answer is not final. Otherwise the number is still in that member's feed, and is reported before the member's answer, even if the copy has left since.
If the member exits first, the call is void. This assumes that the steward's view names every life that had a copy when the call began.

### The hard cases
| Case | What happens |
|---|---|
| Two heirs at once | Both order copies, which makes a surplus. Both may hint, each naming the other's victim as a witness, and H2 lets at most one of those go. A holder reports to both |
| A free races a takeover | The free needs no directory: it is a record at the recorders. An heir that has not yet heard of it may repair the object, and drops the new copy too when the record comes |
| A node returns after its heir took over | It is first in the ranking, so it is the steward again. Its old directory can only give bad hints, and S3 has every holder that it counted on correct it. It learns the frees by F3 |
| A job ends across a partition | One side drops its copies. The other goes on reading and putting until the heal, and then drops them all. No silence ends a job, so a side that is cut off from the creator cannot end it for the other |
| A put races its job's end | After `end_job` has returned, only a node that was silent has not heard. A node that has heard of the end refuses the seal, and the put raises. Otherwise it returns, and the end frees its object. Either way nothing stays |
| A put raises | I3. If its node dies in the commit's round trip, or it is a scatter with one copy, the object may stay. It is whole, is listed by `refs(job)`, and ends with the job |
| Drains move a copy between two questions | The old holder's report voids the call for that object (L2) |
| An heir is short of memory | It repairs in windows (S5), clears no doubt, and names all the share's holders to a reader. Frees go to every member. `refs(job)` raises, and `jobs()` leaves that share out of its totals |
| The steward and all recorders crash | Holders report to the next, which adopts everything. Frees that a holder had missed are lost, which is a leak |

### Refs and names
**A ref stays at 80 bytes, and does not name its job.** The share's id implies the job. Its four reserved bytes, which are zero in every ref so far, become a kind and a tag:

| Byte | Meaning |
|---|---|
| 0 | 0: a worker owns it, as in 28e99c7. 1: a job's object. Any other value is refused |
| 1 to 3 | The tag of the second holder's address, or zero. The reader finds it in its view, and a collision costs one question |

A reader needs that hint. When a rack falls silent, the home and the steward may both be in it, and an heir appears only after a timeout.
An heir knows an object's first home only while that has its primary, so `refs(job)` would give refs that differ from the put's. Refs must therefore compare and hash by id, size and checksum alone.

A **dataset's put** is [an object of a built-in job](one-durability-protocol.md), whose bytes are its image. Its name keeps its form of 16 bytes: `copies`, and then the share's id, a number of 4 bytes, and the tag of the owner's address.
Those 15 bytes pass through a fixed permutation that mixes every bit, such as a Feistel network. So a mistyped digit names a share that does not exist, and not the next dataset.
The tag gives the ranking, and the steward gives the holders, and a holder gives the size and checksum. An old name parses, and gives `ObjectLost`. A dataset from a path stays cache, with its keeper.

A **worker's object** is in a share whose ranking is that worker alone. It uses R1, R2 and H1 to H3 unchanged, and its `Demote` carries `copies`, which must be fixed when the number is issued.
That steward has issued every number and has no heir, so for it an absent record is a free, and it needs no recorders. Its readers keep their leases, for promise 3b.

## What changed from the design
| The design | What was built | Why |
|---|---|---|
| A member that had said no remembered it, reported a later copy, and vouched for it only once it was heard (the old L3) | The roll call of L2 | Five of the sixteen open points were faults of that rule, and their proposed answers tied drains and fetches to searches, with three clocks. Holders already tell stewards of every change in order, so a search needs only a barrier in those feeds. Members keep nothing for it, and no drain waits |
| Only the steward searches | L3 | In the simulator 2.5% of the seeds gave a false `ObjectLost`. A reader that is cut off from a steward which all others reach never gets an heir |
| Subscribers that are told of everything for ever, with a rule for piles of changes | Feeds that end, and begin again with a census | One path serves a new heir, a restart, a return and a pile |
| A draining owner hands its shares to an heir | It stays their steward until it is gone | Its late puts need its directory, and the drain needs no steward |
| Provisional copies are not served and do not vouch, and every put commits | They are ordinary primaries with a mark, and a scatter with one copy has no commit | A mark needs no new state in the store, in drains or in repairs, and whoever has a ref proves that the put returned. One copy is whole as soon as it is stored, and a commit would cost the main job two messages for each pair of nodes |
| Each holder times the creator's silence, and orders carry its age | J4 reads the view | The view is common to all that can reach each other, so a handover cannot bring a copy to a node with an older clock. A creator that is stopped, on a node that runs, keeps its job |
| Gossip of the view carries ends | J2's neighbours | The view's records have a fixed size, and its links must stay light |
| Each holder is told a share's number of copies | It is the last byte of the id | A holder needs it to let go, and no steward's word can now lower it |

## What it costs
These are from one busy machine, with three cores for all nodes. `plasmid bench heirs` gives the first five.

| A million objects of 64 bytes with two copies, on eight nodes | |
|---|--:|
| From the founder's death being noticed to a whole census | 0.61 s |
| The repair of its own copies, after that | 0.68 s |
| The heir's memory for an object | 31 bytes |
| `refs(job)` | 0.65 s |
| `end_job` returns, and all copies are gone | 0.20 s, and 0.37 s later |
| The founder's growth for an object with one copy, buffers included: in a job, and detached as before | 80 and 80 bytes; 80 and 50 |
| The same with two copies | 166 and 164 bytes; 167 and 166 |

With the commit, a put of 1 KB with two copies takes 0.169 ms in a job and 0.157 ms for a worker, on loopback. For 50,000 objects in one call it is 181 and 150 ms. The commit was not measured apart from the rest of that difference.

The record is the same struct in both, so the single 50 is not its size. A scatter into a job sends no report, since the founder has recorded the homes.

**The main job in a job with one copy takes 1.01 times as long as with workers as owners where links are the limit. Where CPU is, it takes 1.06 to 1.09 times, and misses the goal of 1.05.** These are pairs of single runs of `plasmid bench job` with and without `--in-job 1`, in alternating order, with a new seed for each pair.
They had ten cores of a busy machine. The cause of the difference was not profiled.

| Profile | Pairs | Workers own: median (worst) s | In a job | Median ratio of a pair (range) |
|---|--:|--:|--:|--:|
| `crumbs`, warm, 60 nodes, just before 2df99768 | 33 | 0.847 (0.987) | 0.903 (1.169) | 1.09 (0.88 to 1.56) |
| `cohort`, warm, 24 nodes, just before 7c802b82 | 9 | 1.402 (1.505) | 1.448 (1.581) | 1.06 (0.94 to 1.20) |
| `rack --scale 0.1 --rate 2Gbit`, cold, likewise | 6 | 1.367 (1.373) | 1.378 (1.402) | 1.01 (1.00 to 1.02) |
| The same, warm | 6 | 0.556 (0.571) | 0.557 (0.580) | 1.01 (0.98 to 1.04) |

## Where the first design was wrong
The next three sections name rules as the design at 9f4a2a6b numbered them.

The first sketch had heirs too. Each of these was one of its rules.

| The sketch | The counter-example | Now |
|---|---|---|
| A record of a free is made only if a holder has missed it, and goes once it is confirmed | B tells the steward that it has no copy, and then reads one from A. A obeys the free, all have confirmed, and the record goes. B reports its copy, which is adopted and repaired: the object is back for good. No node failed. The same follows from a repair that is under way | F1, F3 |
| `ObjectLost` takes two rounds of no | B says no, A hands over to B, and A says no. In round two A says no, B hands back to A, and B says no. Three rounds fail to three moves, and a rolling restart makes any number | L3 |
| A put that raises leaves nothing for an heir to adopt | No protocol can do that. Holders cannot tell a node that died just before it answered its worker from one that died just after, and must keep the object in the second case | I3 |
| A put needs a living job, so a forgotten end revives nothing | A node that missed the end still knows the job as living, and vouches for it. Only the record of the end prevents that | J1, which promises no more |
| Nothing was said of records in a drain | A rolling restart replaces all four recorders without a crash, and a holder that was cut off brings the object back. So it does if two draining recorders count on each other | D2 |
| A job's objects belong to the node's one resident owner, and a ref names the job | A record is full at 24 bytes, and a copy has one spare bit. Jobs would also interleave their numbers, so an end would be no range | shares |
| An heir merges the records of frees before it repairs | That is not wrong, but it is not enough, since a recorder may be out of reach. I2 does not need it, and it remains a way to save copying | |

Our own first D2 let a drain leave its records with any one recorder. Seed 10,185 left them with one, which crashed. The model's drain now waits for enough. The rule waits only if enough are up, so with fewer a record survives fewer crashes.

## An independent attack
A review of the first whole version (0ed2098f), by reading, could not break I1. It found eleven other faults, and the rules above have the answers.

| Finding | Answer |
|---|---|
| Dataset names counted up, so a typo could read or free another dataset, or a number not yet issued | Names are permuted. A ref has its check, so only a forgery can name an unissued number |
| `ObjectLost` needed two rounds in which no member's count of departed primaries, life or silence changed. In a wave those never stop changing | The rule was safe and could starve. L3 replaces it: one round, exact for each object, and a new life costs one more question. The model was rewritten |
| Dead spot machines stay down for ever, so records that waited for them grew without bound, and a drain in a small cluster never ended | Records go after `--orphan-time`, and D2 counts only nodes that are up |
| With the steward just dead, a healthy node served a freed object for over `T` | F1: the caller then tells every member |
| Nothing said when `end_job` returns | J2 |
| After an end, a get said `ObjectLost`. And each reader asked every member | An end is recorded as a free of each share. Only the steward searches |
| A drain waited for a steward that might be dead | D1. I1 never depended on who orders a copy or names a witness |
| A suspect steward started a census, so overload added work | Only down, gone and draining move a steward |
| The view ends every owner of a life that is gone, which would destroy its shares | The plan's first step. A share's id is random, and does not derive from its life |
| A commit for one copy may miss the goal of 1.05 for the main job | It stays until it is raced. It is one round trip for a call, but two messages for each destination. Without it a killed scatter leaves all that it has sent, which may be acceptable in a job that will end, and is not in the standing one |
| An heir could clear a holder's doubt for want of records | R3 |

The checker had already broken a first version of the rule with counts. That one ignored the lives of silent members, and missed one that was silent in both rounds, but had started, taken the copy and handed it on in between.

## Open points, from a second attack
A second review went after L3 and the rules that no model covers. It could not break I1 either. O1 was shown in `search.py`, and the others by reasoning. `simulate --kind job-cases` has scripts for them.

**Losses**

| | Rule | Counter-example | How it was settled |
|---|---|---|---|
| O2 | D2 | The only primary crashes with its steward, and A has a cached copy. A drains at once, has no primary left, and exits with the last copy | As proposed: a drain hands over cached copies too (D2) |
| O3 | J4 | B has been cut off from a living creator for nearly `--orphan-time`, and A has not. A drains, B vouches, A lets go, and B drops the only copy a second later. Nothing crashed | J4 reads the view instead of carrying ages |
| O4 | R3 | An heir that is short of memory has finished its census, but holds one window. Its scan finds no last copy among the records that it has discarded, and clears the doubt | An heir that has left out any of a holder's copies clears no doubt of that holder's |
| O5 | R3, D1 | A copy that a draining node orders comes from no steward, so nobody tells its target of a loss. It evicts the last copies of a share whose steward is silent. [Today's drains did the same](bugs/owners-repair-outwaited-an-owner.md) | See [drains](drains.md) |

**False errors**

| | Rule | Counter-example | How it was settled |
|---|---|---|---|
| O1 | L3, I5 | All say no but A. Then N starts, its observers learn of it, and it takes A's primary. It never said no, so it vouches, and A exits. Every digest that the steward has is older than N, and the verdict is `ObjectLost` | A's exit, or N's coming, voids the call. A steward that hears of A's exit first [waits for word of N](bugs/jobs-verdicts-on-incomplete-rolls.md) |
| O6 | L2 | A and B are silent for the steward, but not for the reader. B tells the reader no, A hands over to B, and A says no. L3 bound neither | The reader asks a candidate again after another's later no, as for a worker's object |
| O7 | L3 | B says no, and then fetches from A. A evicts its cached copy, or restarts, and says no while `Gained` is on its way. No vouch was needed, and B has the object | A's eviction is a report, which voids the call, and B reports in the next |
| O8 | L2's clocks | A silent member takes `T` to count as silent, and the others' noes last `T`, so they have just lapsed. If they are counted from their arrival instead, one that was delayed by over `T` outlives the member's memory of it | There is no memory of a no, so nothing lapses |
| O9 | L3, D1 | B says no to a steward, which dies. B can never be heard, so it cannot vouch for `2 T`, and a drain to B waits for a steward after all | Vouching does not depend on searches |
| O10 | J1 | A detached job is made, and its node crashes or drains before gossip has left it. No member knows the job, so every put raises | As proposed: making a job waits for three other nodes, and D2 covers jobs |

**Frees and ends that do not hold**

| | Rule | Counter-example | How it was settled |
|---|---|---|---|
| O11 | F1 | B has fetched from A and not yet reported. The steward drops A's copy, says that it knows all holders, and dies. B is healthy and serves the freed object until an heir has its report, which is over `T` | B asks the recorders about its unreported copies once the steward is suspect (F1). A member also remembers a free for `2 T`, for copies that are on their way |
| O12 | F1 | With the steward dead, 1,000 nodes that each free one of its objects in a tick send a million messages in that tick | One recorder relays for all callers (F1), which takes about 7,000 messages by our count. A caller that has no word from it in four ticks still tells the members itself |
| O13 | J1, J2 | B confirms an end and restarts, so a node that was never silent has not heard. It asks, one that missed the end answers first, and the put returns after `end_job` has | J1. The simulator showed it in 2 of 300 scripted seeds while any record of a job's life was believed |
| O14 | J3, J4 | A creator's machine vanishes, so there is no proof. J4 drops copies but ends nothing: every member lists the job for ever, and a put into it returns and is then dropped | As proposed (J4). The simulator then showed that each restart began the count anew |
| O15 | forgetting | Only the steward can know that a share is empty, and not while a holder is cut off. And a recorder that has forgotten is taught again by F3, with a new clock, so under churn nothing is ever forgotten | Ends carry their age. A steward that has found its share empty for `--orphan-time` tells the members to forget its frees. A new steward begins that count anew |
| O16 | names | A name has 4 bytes for its number, and the share also numbers detached objects. After 2^32 puts a name cannot be formed, or is an earlier one's | Datasets have shares of their own, and a share that reaches 2^32 gives way to a new one |

## The models
| Model | Kind | Size | Result | Mutations, all caught |
|---|---|---|---|--:|
| `handover.py` | every state | 4 nodes, 1 to 3 copies, one crash, any number of handovers: 24,965 states | I1 holds | 5 |
| `search.py` | every state | 5 members, any number of moves and restarts: 40,951 states | I5 holds, with the rule of O1 | 5 |
| `heirs.py` | random faults | 5 nodes, two recorders, 200,000 seeds of up to 300 steps | I1 to I4 hold | 16 |
| `fellows.py` | the same | 30,000 seeds | I1 to I3 hold, and I4 fails | 3 |

The random runs have one object, arbitrary views, cuts, stalls, crashes, restarts, drains, readers, frees and ends. A node repeats only what is unconfirmed, so a fact that nobody must pass on stays unknown, and a run must come to rest.
Without whole turns of work between the faults, the first scheduler missed six mutations in 3,000 seeds. The rarest now takes 10,185, and two that 50,000 seeds miss have a scripted case.

The models are those of the design: `search.py` has the old L3, and `heirs.py` has commits. The roll call has only the argument of I5, unit tests and the simulator.

**They leave out** room, heap, damage, batches, J1, J3, J4, R3, F1's word to every member, the forgetting of records, a member that nobody has heard of, and all deadlines. The eviction of a cached last copy has [its own rule](../docs/durability.md#sparing-last-copies), which stays.
Under a lasting partial cut, two stewards can undo each other's work for ever. That costs only bandwidth, and a steward should wait a few timeouts before it hints at a surplus.

## Heirs, or fellows
The rival has no steward. Each primary knows its fellow holders, and the first of them that is up repairs. It is as safe, since I1 rests on the holders alone. These are counts from `tests/models/costs.py`, for 1,000 nodes and 107 million objects with two copies.

| | Heirs | Fellows |
|---|---|---|
| Takeover of a million objects | 2,997 messages, 48 MB into one node, 26 MB of heap | nothing |
| Its time, with today's `Directory` | 0.6 to 0.7 s of CPU in windows of 65,536 numbers, which take 16 times the messages; 1.8 to 2.9 s holder by holder | nothing |
| Takeovers when 100 nodes die | 270,000 messages and 462 MB in all. The busiest heir gets 214,000 records, in about 0.15 s | nothing |
| Ordering that wave's 19 million repairs | 2.3 GB, which is 0.3% of their payload | each node scans its own 214,000 copies |
| Memory at rest | 26 bytes an object, at its steward | 8 bytes a copy |
| One node's 32 gathers, with a tenth of the objects moved | 334 messages, 12,800 lookups | 7,192 messages, 11.5 million lookups, 184 MB |
| The same after a rolling restart | 334 messages, 128,000 lookups | 63,936 messages, 128 million lookups, 2 GB |
| Freeing one object whose holders have moved | 12 messages | 1,998 |
| A surplus after a partition | is removed | can stay for good |
| Workers' objects | the same code | need a directory all the same |

The times are from a loop that fed a million records and two million reported copies to one `Directory`, three times each way, on a busy machine.

**We chose heirs.** A takeover is a second of one node's time, once. Fellows pay on every read of an object that has moved, and after a rolling restart every object has: each node would then look up 128 million ids for 4.8 GB of arguments.
In the model, fellows also left a surplus for good. Two nodes had each made a primary from the same holder, which died before it had introduced them.

## Where second copies go
Each node's second copies go to its *partners*, which are its neighbours on a few rings along which the racks take turns. With 960 partners that is random placement in another rack. No choice loses anything to one rack.
The table is for 1,000 nodes in 25 racks, 64 GB on each, 5 Gbit/s for a connection and 10 s to notice a death. A tenth of the nodes fail each day. The odds are of losing *any* object, from 20,000 draws.

| Partners | Repair | Days between losses, from independent failures | 2 nodes at once | 10 at once | 100 at once | 10 at once, 3 copies | 100 at once, 3 copies |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 | 61 s | 121 | 0.2% | 9% | 100% | 0.1% | 60% |
| 4 | 36 s | 95 | 0.4% | 17% | 100% | 0.1% | 84% |
| **8** | **23 s** | **66** | **0.7%** | **30%** | **100%** | **0.3%** | **97%** |
| 16 | 16 s | 41 | 1.6% | 52% | 100% | 0.6% | 99.9% |
| 32 | 13 s | 23 | 3.1% | 77% | 100% | 1.2% | 100% |
| 960 | 10 s | 1 | 96% | 100% | 100% | 100% | 100% |

**We chose eight partners,** the fewest on rings that can repair at six links' rate. Each pair loses more when it does go, so the expected number of lost objects in a wave is the same in every row. But one lost argument fails a task, so the odds of any loss are what count.
A repair or a drain takes its new holder from the partners of the copy that stays, or the sets would grow with each failure. Where partners are full or down, any node will do.

**No placement survives a random tenth at once without notice.** Two copies then lose 1% of the objects, and three 0.1%. Only notice helps, or labels that match how machines really fail.
The table's figures are computed, and [the race](placement.md) has measured ones.

We also froze, and in another run killed, a random 8 of 80 nodes that had 16,000 objects with two copies. The other 72 then read 300 random objects and three lost ones each. Only the objects whose two holders had gone failed, of which there were 55 and 181.
Every reader had its answers after `0.85 T` to `0.92 T`, with `T` at 4 s and two cores for all. A larger cluster was not tried.

## Wrong guesses
- **That faster repair makes random placement as safe.** Copying takes `1/S` of the time with `S` partners, but `S` times as many deaths are fatal, so those cancel. The time to notice a death does not shrink, and counts `S` times.
- **That a takeover is bound by the network.** Its bytes take 15 ms. Reports that come holder by holder touch the records in random order, which costs three or four times the CPU of windows.
- **That a holder need only tell its present steward.** A steward that was only thought dead keeps a directory that nobody corrects. Hence S3.
- **That a node which is not the steward can stay silent.** After a job's end no node is, so readers waited for `T` and got `ObjectLost`, in 5% of the simulator's seeds. Whoever knows of the end now answers.
- **That a timer costs nothing.** A steward that had declined a copy kept ticking, to count again later, and its node was then never idle enough to trim its heap.
- **That a hint need be sent only once.** A handover can come to nothing, and the surplus then stayed for good.
