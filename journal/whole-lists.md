# The catalog knows what was saved, and witnesses know the rest

2027-01-10. **Stands.** It replaces [lists by audits](lists-by-audits.md). The code is `Publisher`, `Closer`, `WitnessLog`, `Pages` and `ListRefsCall` in `src/jobs`, and `SharesPart` in `src/catalog`. The models are `shares.py` and `losses.py` in `tests/models`.

## The problem
A list was put together from whoever answered, and the view guessed who might be missing. An object that had lost its founder and its copies left no trace: with default settings, `refs` gave 400 of 600 objects and no error.
Two machines that vanished together made every list raise until an operator came. [No rule without a record could do better](bugs/jobs-lists-miss-late-company.md).

A record of each put would be right, and would put the catalog on the path of 107 million puts. So the founder publishes in the background, and the question is what happens to the puts that it had not published when it died.

## The rules
**The founder**
- **W1.** It opens a share at the catalog before it gives out a number, and nobody hears of a new share before that. It closes the share once no number has been outstanding for `T`, or for 50 ms in a drain, and at once when that has succeeded. It closes nothing while the catalog is away, unless [it stops](last-step-of-a-stop.md).
- **W2.** It has one request open at a time, with the news of all its shares, and sends one a tick. Each raises its *term*, and names its *company*: the other incarnations that are up in its view. The catalog keeps each distinct company once.
- **W3.** A holder that confirms a put's commit logs the numbers, until the founder says that they are published. It answers with its *fence*, the latest term for which it has answered a roll call. It is a *witness* if it is in the company and its fence is below the term.
- **W4.** A put with `k` copies returns once it has `k - 1` witnesses, or the whole of a smaller company. That must hold for the confirmed company and for the one that is on its way. Otherwise the put returns once the catalog has its number, or once other members of the company have logged it: a witness needs no copy.

**A founder that goes**
- **C1.** On a change of the view, the first member asks the catalog for the writers that it does not hear. For those that are also absent from its view, it calls one roll. Each member raises its fence and gives its log. A list that finds such a share open does the same.
- **C2.** The catalog adds the logs to what is saved, and closes the writer's shares if its term is still the same. Answers to different closers add up within a term.
- **C3.** A share has a *doubt* while as many of the company are missing as a put needs witnesses. With one copy that is always. A missing member that returns is asked again, and any request of the founder's opens all again.
- **C4.** A node that begins to drain answers in advance, for every writer that has it in its company.
- **C5.** The catalog also names the shares whose counts came from a node that it does not hear, and the closer tells their heirs. No holder would, if every copy has gone.

**Forgetting**
- **G1.** A share is forgotten once its founder has closed it and all is freed. A forgotten id is never opened again: the founder begins a new share.
- **G2.** A share that only a closer has closed also needs proof that its founder has ended, no doubt, accepted or not, and an heir that holds nothing of it. So a writer that vanishes leaves under 400 bytes until its job ends.

**A list**
- **L1.** It reads the job's shares from the catalog, and takes each one's refs from its steward. Only the founder can speak for an open share. An heir's page must have every number that is saved and not freed.
- **L2.** If one is lacking or has no holder, the steward calls the roll. The verdict needs an answer from every present member, with no change of the view and no report meanwhile that took an object's last holder.
- **L3.** The list then reads those frees again, and asks whether the catalog hears any member that this node has down. If so, or if a member has joined since the verdict, it raises `NodeUnreachable`, and offers no handles.
- **L4.** The handle of a doubt is a number that no object has, made from the revision of its closing. Freeing it frees nothing else.

**Why a list is whole.** Take a put that has returned, and a share that the catalog has closed with no doubt. If the founder closed it, the number came with that request or before.
Otherwise the put was published, or had enough witnesses in the company of the term that was closed. Fewer than that are missing, so one of them answered. Its fence was lower when it logged the put, so it answered later.

**Keys** fit in as a put that waits for the catalog, as in W4: the request that records a key can carry its number.

## What the models found
The design had been reviewed only on paper. These are its counter-examples, from us and from an independent tester (a model). Each is now a mutation that the explorer must catch.

| The design said | Counter-example | Now |
|---|---|---|
| The heir publishes what it finds | A has the only other copy. B answers "nothing", A drains to B, and A answers "nothing". Damage does the same | Members answer from a log (W3) |
| A member that has answered confirms no more puts | One that restarts or joins after the roll call has never answered, and confirms | Only the company counts |
| A doubt if `copies` incarnations "that could hold its last puts" did not answer | Any incarnation ever could, so with a node replaced every 12 s each writer's death is a doubt. The view's "down" cannot excuse one, since it may be with the founder beyond a cut | The founder itself says whom it counts on |
| The same | A default put makes do with one copy while the others drain | W4's fallback |
| A founder may open a closed share again | It was forgotten meanwhile, and its frees with it | G1 |
| A closed share that is wholly freed is forgotten | A user accepts the doubt of a founder that is only cut off. Holders then take all that it has saved since for freed | G2 |
| A number with no holder in reach is lost | A node that is cut off from all but the catalog finds everything lost, and its user frees it | L3 |
| The same | A drain's "gone" overtakes the taker's "held" | L2 |

Our own first answers had two more. A put was checked against one company, while the catalog might have the other. And a doubt that was named by its term was accepted for good, since a repeated request opens the same term again.

| Model | Size | States | Mutations, all caught |
|---|---|--:|--:|
| `shares.py` | 1 copy, 2 puts, 5 terms, frees | 4,331 | 14 in all |
| | 2 copies, 1 put, 3 terms, 1 holder that restarts, frees | 97,521 | |
| | 2 copies, 1 put, 3 terms, 2 holders | 259,076 | |
| | 3 copies, 1 put, 3 terms, 2 holders | 251,054 | |
| `losses.py` | 3 members, 3 moves, exits, a free | 119,762 | 4 |

They leave out C4, which is a closer's answer that takes effect later, and C5, counts, paging and deadlines.

## The options
Only the chosen one was built, so the others have no figures.

| Option | Why not |
|---|---|
| Each put waits for the catalog | Its requests grow with the objects, and no put survives its absence |
| A lease from the catalog fences the founder | Puts stop when the catalog does |
| Each heir closes its own shares, with the census that it makes anyway | That needs a `Steward` and heap for each share, so a short heir would close them in turns. The wave of 100 of 1,000 nodes would take 100 roll calls or more, where this takes one |
| The company is "all who had joined by revision r and were not down" | The catalog would have to record who is down, and founders would have to follow that |
| The company is only the holders in use | Fewer doubts in a wave, but a round trip to the catalog for each new holder of a scatter |
| A doubt's handle frees every later number | It destroys what a founder that was only cut off has confirmed |
| `jobs` asks the founders for fresh counts | It would wait for silent nodes again |

## Measurements
These are single runs of real nodes, on three cores of a busy machine.

| Case | Result |
|---|---|
| 10 of 100 nodes freeze, with `T` at 6 s | `jobs` takes 0.4 ms. `refs` of a job whose writers all live takes 0.06 s. For an idle job that all had written, the first takes 4.6 s, until the nodes are down, and the next 0.02 s |
| One writer of the 90 that remain freezes just after its puts, three times | `refs` is whole after 4.5 s, which is `0.75 T` |
| Ten writers, of which one freezes every `1.2 T` and is replaced, 50 times | Nobody is removed. `refs` gives all 51,180 objects 1.4 s after the last, with `T` at 2 s. No doubt arises |
| A million objects are lost with their founder | `refs` raises with all the handles in 0.57 s, and their free takes 0.18 s |
| A put of 1 KB with two copies, in a job and for a worker | 0.23 to 0.25 ms, and 0.18 to 0.19 ms |
| 50,000 such puts of 64 bytes in one call | 280 to 337 ms, and 297 to 308 ms |

## What it costs
- A node's first put into a job, or its first after `T` without one, waits for the catalog.
- So does a put whose founder has been taken for dead, or reaches none of its company. If the catalog is away then, it raises.
- A writer that vanishes within `T` of its last put leaves a doubt if the job has one copy, or if `copies - 1` other members vanish within about `T` of it. Nothing need be lost, and a user must accept it.
- A node that stops while the catalog is away cannot close its shares. With one copy that is a doubt too.
- The handle of an object that an heir has no record of has only its id, so it does not equal the put's ref.

## Wrong guesses
- **That a drain needs no care.** The old test of a founder that leaves beside a crash failed: the node that drained had left before the crash was noticed, and so was missing. Hence C4.
- **That a view which changes is trigger enough.** A closer that had not joined yet dropped its turn, and the simulator found losses that `jobs` never counted.
- **That a restart closes the old connection to the catalog.** After a loss of power it does not, so a closer now looks four times. And a notice to count again was lost with its connection, so each new follower gets one.
- **That holders are witnesses enough.** In 2 of 1,200 seeds a founder that was cut from the catalog had left a suspect out of its company, and then used it. The put raised.
- **That a tick is a short time.** With `--timeout 10m` a list asked again only every 30 s, and counts lagged as long. Both now use half a second at most.
- **That a list can wait for a short heir's turn.** With 841 jobs and three full heaps, an independent tester (a model) saw `refs` of half of them raise for 80 s. A list now ends the longest turn.
- **That an accepted doubt of a founder that has ended may be forgotten.** A paused holder had its unpublished scatter, and dropped that on its return. The model forgot no such share, and the simulator found it once a case aimed at it: four of five planted bugs had gone uncaught without that case. Two are still too rare to keep: a loss reported without the heir's verdict fails one seed of 1,000, and a closer that finds nothing is masked by the heir's publishing.
- **That the view shows a founder every loss.** The holder of a sole copy that lost power and was back within a timeout was never down, so `jobs()` counted no loss until somebody read or listed (seed 18000001042). A new life now has it probed.
- **That a put waits for the catalog once.** One that may make do with one copy asked again after any failure, and so raised after 1.6 `T`.
- **That a listing of datasets can pass over a suspect.** A pause of `T/2` then failed it.
