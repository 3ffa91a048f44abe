# Jobs: a steward keeps the directory, and only the holders keep the data safe

2027-01-08. **Designed and model-checked, and not built.** The [build plan](runs/jobs-build-plan.md) maps it onto today's code, and the models in `tests/models` run in `make test`.

## The problem
An object ends with its owner's node, whatever `copies` is. When one rack of ten goes, 120 of 120 surviving tasks fail, though every object still has a copy, and a rolling restart loses every detached object.
Datasets avoid that with [a second durability protocol](datasets.md). The two protocols together account for 88 of the 510 bugs of version 1.1 (model-labelled).

A **job** is an id with a label, a number of copies and a quota. Its objects outlive their worker and their node. They end by a free, by the job's end, or with their last copy.
There is no consensus, since a cluster of spot machines may have no majority. Each node has a *view* of the members as up, suspect, down, draining or gone, and any view may be wrong for any length of time.

## The protocol
### State
A **share** is the objects that one life of one node has put into one job, with one number of copies. A share has an `OwnerId` of its own, and its numbers count up from 1.
So a copy and a record need no field for their job, and neither has room for one. `detached=True` puts into the cluster's standing job, which never ends.

| Role | Who | State |
|---|---|---|
| Member | every node | The living jobs, and the ids of the ended ones |
| Holder | a node with a copy | For each copy: cache, provisional or primary. For each share: its job, copies, owner's address and *subscribers*, which are the stewards that may count on this node. Its open handovers |
| Steward | the first in the share's ranking that is not down, gone or draining, by its own view | The directory: each object's size, checksum and holders. All of it can be rebuilt |
| Recorder | the first four such nodes, the steward among them | The share's *freed set*: ranges of numbers, or a bitmap where they alternate |

A share's **ranking** begins with its owner's address, in any life. The other members follow by rendezvous hashing of that address's *tag*, a hash of 24 bits. A steward that did not make the share is its **heir**.
So all shares of a dead node have one heir, and a restarted node takes its own back. A node that is only *suspect* stays steward and counts as a holder: that state steers reads and new copies, and starts no census and no repair.

### Messages
Each is batched by share, and repeated until it is answered. A link delivers in order, but may lose its tail.

| From, to | Message | Answer |
|---|---|---|
| putter, holder | `Offer` a provisional copy, with its share's description | `Stored` |
| putter, holder | `Commit` these numbers | `Committed`, with those that are now primaries |
| steward, member | `Census` of a window of numbers | `Report`, even if empty |
| holder, subscriber | `Report` of each copy's role, with size and checksum for a census | `Confirm`, with those that are freed, or `NotSteward` |
| steward, member | `Place` a primary, from this source | a `Report` |
| steward, holder | `Demote`: this primary seems surplus, so ask these witnesses | a `Report`, if it lets go |
| holder, witness | `AskToVouch`, with the handover's serial | `Vouch` |
| anyone, recorder | `Record` these frees | `Recorded`, and whether it is draining |
| steward, holder | `Drop` | `Dropped` |
| anyone, member | `Ended`: this job | `Recorded` |
| reader, steward | `Lookup` | The holders and the silent members, or freed, or lost |
| steward, member | `Query`, and later `Heard` | `Answers`, with its life and a digest of its view; later `Gained` |

### Rules
**Puts**
- **P1.** A put's copies are provisional: they are not served, do not vouch, and are no source for a repair. A holder may drop one whenever it doubts the putter.
- **P2.** Once `copies` nodes have stored theirs, the putter commits them. The put returns only when each has answered that its copy is a primary, so a put with one copy on its own node needs no message.
- **P3.** A put that raises while its node lives frees its numbers. A draining node passes the put's copy on to another, and commits it there.

**Stewards**
- **S1.** A node that finds itself the steward of a share that it has heard of asks every member for a census. It counts a holder only on a report from that holder's present life, so one that rejoins with its primaries is asked again.
- **S2.** A holder reports to the steward of its own view, and to any node that asks for a census. Each of those becomes a subscriber.
- **S3.** A holder tells every subscriber of every change, until that subscriber answers `NotSteward` or restarts. Changes that pile up for a silent one collapse into "ask me again".
- **S4.** A node that stops being the steward discards its directory. An object that a steward does not know is adopted, and is never taken for freed.

**Repairs and handovers**
- **R1.** A steward that sees too few primaries orders another, from any whole copy that is not provisional. A node that is draining, or knows of the free or the end, refuses.
- **R2.** A steward that sees a surplus or draining primary names `copies` witnesses to its holder. That is only a hint, and so is everything else that a steward says but `Drop`.
- **R3.** A steward clears [a holder's doubt about its cache](../docs/durability.md#sparing-last-copies) only after its census, and begins one if it has never heard of the share. No home answers in its place, and no silence of an owner's node excuses a share.
- **H1.** A primary becomes cache only when `copies` other nodes have vouched, all in answer to this very handover. Nodes count by their proved address.
- **H2.** A node vouches only for a primary that it has hashed since it heard of that handover. It must have no handover of its own for that object, and must not be draining.
- **H3.** A node that is not draining ends its own handover when it is asked to vouch. All answers to that handover are then void.

**Frees and ends**
- **F1.** Every free is added to the freed set, and returns once the recorders in the caller's view have confirmed it, one of them on another node if the cluster has one. Unless the steward says within a few ticks that it knows all holders and has told them, the caller's node tells every member itself.
- **F2.** A steward has every reported copy dropped whose number is in the freed set. Nothing else drops a primary but a job's end, damage, and J4.
- **F3.** A node that has a freed set tells it to each new recorder in its view, and sets merge by union. A set is kept for as long as its share has any object.
- **J1.** A node takes a put only into a job that it knows as living. If it knows nothing of that job it asks the members, and raises unless one knows it as living and none as ended.
- **J2.** `end_job` tells every member, and returns when each has confirmed or has been silent for `T`; gossip reaches the rest. A member drops the job's copies, and a steward records all numbers of its shares as freed.
- **J3.** A job that is not detached also ends on proof that its creator's connection has ended.
- **J4.** A holder drops its own copies of a job that is not detached once the creator has been silent for `--orphan-time`, and tells only its subscribers. A `Place` carries that silence's age, so a repair does not restart it.

**Drains and reads**
- **D1.** A draining node takes no primary, vouches for none, and counts as no recorder. It waits for no steward: it asks its partners what they have, orders the missing copies and chooses its witnesses itself, last copies first.
- **D2.** A drain is over when no primary is left, and its freed sets and ends have been confirmed anew by four nodes that are not draining, or by all such that are up. An exit at the deadline is a crash like any other.
- **L1.** A reader asks the ref's home, its second holder and then the first in the ranking that it can reach, and moves on as soon as one is suspect or stalls. Any whole copy that is not provisional serves, with no lease.
- **L2.** A steward that knows of no free and no copy asks every member, once for all the readers that are waiting. It says `ObjectLost` when each present life has said no or is silent, and names the silent ones, which the reader tries for itself.
- **L3.** A member that has said no remembers the id. If it then gains a copy it tells the steward, and vouches for that copy only once the steward has heard.

Clocks remain in four places, and none bears on I1 to I4. J4 is one, and counts as a crash of that holder. An answer to a handover lapses after `T/2`, which only narrows the time in which a crash goes unnoticed.
A member forgets its no after `2 T`, and a steward counts it for `T`, so I5 needs clocks whose rates are within a factor of two.
An end, or the freed set of an empty share, is forgotten after `--orphan-time`, whoever is still down. A holder that was away for longer brings its objects back, where they are listed and can be ended again. That is a leak, and never a loss.

## The invariants, and why they hold
**I1. Only a crash or damage costs a primary.** After a put has returned, and until somebody frees the object or ends its job, its primaries and those lost to crashes number at least `copies`.

By P2 there were `copies` primaries. By F2 none is dropped, since a freed set only ever gains numbers that somebody freed, and numbers are never reused. That leaves handovers.
Of those that have succeeded, take the one that began last. By H1 and H2, each of its witnesses had a primary and no handover at some moment after that beginning. To let go, a witness would need a handover that began later still, and none has succeeded.
So all `copies` witnesses have their primaries, or have crashed. The argument orders events but reads no clock, and uses no view and nothing that a steward says.

**I2. A free or an end lasts** while one node that knows of it survives and remembers it. Once views agree and messages pass, no copy is left.

The knowledge only grows, so it merges in any order. By F3 it reaches the first node in the ranking, which is the steward. By S2 each copy is reported there, even one that lands later, and by F2 it is dropped.
F1 puts the knowledge on four nodes if so many are in reach, and D2 keeps a rolling restart from wearing that down while four others are up. Until the news reaches it, a node may still serve its copy, as [promise 10d](../docs/guarantees.md#10-datasets) allows for datasets.

**I3. A put that fails before its commit leaves nothing, and so does any that raises while its node lives.** The first follows from P1, and the second from P3 and I2.

**I4. At rest, an object that has any copy has exactly `copies` primaries,** given nodes with room. By S1, S3 and S4 the one steward's directory is then the truth, and R1 and R2 act on any difference.

**I5. No drain causes a false `ObjectLost`.** By L3, a member that has said no is nobody's witness until the steward knows of its copy. So a primary can only move to a member that has yet to answer, and the last of those says yes, or is silent at the verdict.
This assumes that the steward's view names every life that has taken a primary. So a node takes none until its observers know it, and a steward that gets another digest merges the views and asks the new lives.

### The hard cases
| Case | What happens |
|---|---|
| Two heirs at once | Both order copies, which makes a surplus. Both may hint, each naming the other's victim as a witness, and H2 lets at most one of those go. A holder reports to both |
| A free races a takeover | The free needs no directory: it is a record at the recorders. An heir that has not yet heard of it may repair the object, and drops the new copy too when the record comes |
| A node returns after its heir took over | It is first in the ranking, so it is the steward again. Its old directory can only give bad hints, and S3 has every holder that it counted on correct it. It learns the frees by F3 |
| A job ends across a partition | One side drops its copies. The other goes on reading and putting until the heal, and then drops them all. No silence ends a job, so a side that is cut off from the creator cannot end it for the other |
| A put races its job's end | After `end_job` has returned, only a node that was silent has not heard. A node that has heard of the end refuses the `Offer` or the `Commit`, and the put raises. Otherwise it returns, and the end frees its object. Either way nothing stays |
| A put raises | I3. If its node dies between the first `Commit` and the return, the object may stay. It is whole, is listed by `refs(job)`, and ends with the job |
| Drains move a copy between two questions | The new holder's word reaches the searcher before the old holder can let go (L3) |
| An heir is short of memory | It keeps only the freed set and the list of holders, and repairs one window of 65,536 numbers at a time, in 2 MB. It sends frees to all the share's holders, and answers a reader by asking the members. With no room even for a record, the free raises `StoreFull` |
| The steward and all recorders crash | Holders report to the next, which adopts everything. Frees that a holder had missed are lost, which is a leak |

### Refs and names
**A ref stays at 80 bytes, and does not name its job.** The share's id implies the job. Its four reserved bytes, which are zero in every ref so far, become a kind and a tag:

| Byte | Meaning |
|---|---|
| 0 | 0: a worker owns it, as in 28e99c7. 1: a job's object. Any other value is refused |
| 1 to 3 | The tag of the second holder's address, or zero. The reader finds it in its view, and a collision costs one question |

A reader needs that hint. When a rack falls silent, the home and the steward may both be in it, and an heir appears only after a timeout.
An heir cannot know an object's first home, so `refs(job)` would give refs that differ from the put's. Refs must therefore compare and hash by id, size and checksum alone.

A **dataset's put** is an object of the standing job, whose bytes are its image. Its name keeps its form of 16 bytes: `copies`, and then the share's id, a number of 4 bytes, and the tag of the owner's address.
Those 15 bytes pass through a fixed permutation that mixes every bit, such as a Feistel network. So a mistyped digit names a share that does not exist, and not the next dataset.
The tag gives the ranking, and the steward gives the size, checksum and holders. An old name parses, and gives `ObjectLost`. A dataset from a path stays cache, with its keeper.

A **worker's object** is in a share whose ranking is that worker alone. It uses R1, R2 and H1 to H3 unchanged, and its `Demote` carries `copies`, which must be fixed when the number is issued.
That steward has issued every number and has no heir, so for it an absent record is a free, and it needs no recorders and no commit. Its readers keep their leases, for promise 3b.

## Where the first design was wrong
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
A second review went after L3 and the rules that no model covers. It could not break I1 either. **The rules above do not yet answer these.** O1 was shown in `search.py`, which now obeys its rule. The others are by reasoning alone, and so are their rules.

**Losses**

| | Rule | Counter-example | Proposed rule |
|---|---|---|---|
| O2 | D2 | The only primary crashes with its steward, and A has a cached copy. A drains at once, has no primary left, and exits with the last copy | A drain also needs a vouch for each cached copy, or else hands it on as a primary |
| O3 | J4 | B has been cut off from a living creator for nearly `--orphan-time`, and A has not. A drains, B vouches, A lets go, and B drops the only copy a second later. Nothing crashed | A question and a `Place` carry the age of the sender's last word from the creator. The receiver keeps the *younger* of that and its own, so one steward's cut cannot age a holder's other copies either |
| O4 | R3 | An heir that is short of memory has finished its census, but holds one window. Its scan finds no last copy among the records that it has discarded, and clears the doubt | The holder names its cached numbers, and each is cleared only by a primary that has answered since the doubt began. An absent record clears nothing |
| O5 | R3, D1 | A copy that a draining node orders comes from no steward, so nobody tells its target of a loss. It evicts the last copies of a share whose steward is silent. [Today's drains did the same](bugs/owners-repair-outwaited-an-owner.md) | Such an order always begins a doubt. Since a drain must not wait for a steward, any holder's fresh word that it has the primary ends it |

**False errors**

| | Rule | Counter-example | Proposed rule |
|---|---|---|---|
| O1 | L3, I5 | All say no but A. Then N starts, its observers learn of it, and it takes A's primary. It never said no, so it vouches, and A exits. Every digest that the steward has is older than N, and the verdict is `ObjectLost` | A life vouches only once every search that is open must know of it: `2 T` after its observers do. If drains to new nodes cannot wait so long, a member that has said no reports each new life as it would a copy, before it admits that life |
| O6 | L2 | A and B are silent for the steward, but not for the reader. B tells the reader no, A hands over to B, and A says no. L3 bound neither | A reader's own question is a `Query` too. L3 is owed to each node that was told no, and not to the steward of the member's view, which may have changed since |
| O7 | L3 | B says no, and then fetches from A. A evicts its cached copy, or restarts, and says no while `Gained` is on its way. No vouch was needed, and B has the object | A member that is fetching says so instead of no. One that has said no begins a fetch only once the asker has heard, or the no has lapsed |
| O8 | L2's clocks | A silent member takes `T` to count as silent, and the others' noes last `T`, so they have just lapsed. If they are counted from their arrival instead, one that was delayed by over `T` outlives the member's memory of it | A no counts from when its `Query` was sent, and the steward asks again every `T/2` |
| O9 | L3, D1 | B says no to a steward, which dies. B can never be heard, so it cannot vouch for `2 T`, and a drain to B waits for a steward after all | B refuses such a copy at once, and the drain takes another partner. The proven end of the asker's life releases B |
| O10 | J1 | A detached job is made, and its node crashes or drains before gossip has left it. No member knows the job, so every put raises | Making a job returns as a free does (F1), and D2 covers living jobs too |

**Frees and ends that do not hold**

| | Rule | Counter-example | Proposed rule |
|---|---|---|---|
| O11 | F1 | B has fetched from A and not yet reported. The steward drops A's copy, says that it knows all holders, and dies. B is healthy and serves the freed object until an heir has its report, which is over `T` | `Dropped` names the nodes that were sent bytes since the holder's last confirmed report, and the steward's word waits for their `Dropped` too. A member that is told of a free while it has no copy remembers it for `2 T` |
| O12 | F1 | With the steward dead, 1,000 nodes that each free one of its objects in a tick send a million messages in that tick | The first recorder that has confirmed tells the members, in one batch for each tick |
| O13 | J1, J2 | B confirms an end and restarts, so a node that was never silent has not heard. It asks, one that missed the end answers first, and the put returns after `end_job` has | A new life takes a put or an `Offer` only once it has merged the ends from its observers. J1 waits for every member that is up |
| O14 | J3, J4 | A creator's machine vanishes, so there is no proof. J4 drops copies but ends nothing: every member lists the job for ever, and a put into it returns and is then dropped | A member forgets a job when J4 would drop its copies, and J1 refuses from then on. A view's *down* is never J3's proof |
| O15 | forgetting | Only the steward can know that a share is empty, and not while a holder is cut off. And a recorder that has forgotten is taught again by F3, with a new clock, so under churn nothing is ever forgotten | Records carry their age, which merges as the greater. Only a steward starts that clock, after a census, and any reported copy stops it |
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
These figures are computed. The speed of repair has yet to be raced on real links.

## Wrong guesses
- **That faster repair makes random placement as safe.** Copying takes `1/S` of the time with `S` partners, but `S` times as many deaths are fatal, so those cancel. The time to notice a death does not shrink, and counts `S` times.
- **That a takeover is bound by the network.** Its bytes take 15 ms. Reports that come holder by holder touch the records in random order, which costs three or four times the CPU of windows.
- **That a holder need only tell its present steward.** A steward that was only thought dead keeps a directory that nobody corrects. Hence S3.
