# The promise check for version 3.0

2027-01-10. Two independent testers (models) ran the check (`tests/promises/README.md`), one after the other. The second one's passes come first here.

## The final code
**The check does not pass.** Two whole passes ran at d3eccc58, after the last change to the product, on 24 otherwise nearly idle cores. Their seeds were chosen beforehand, and nothing was run again.
Neither showed wrong bytes, a lost object without cause, a short list, a hang or a crash. What they found are needless, late or misleading errors, all with one fault on top of another or beside storms of resets.

| Seed | Settings | Faults | Calls | Profiles with no finding | Violations | Noisy |
|---|---|--:|--:|--:|--:|--:|
| 5300 | All encrypted | 1,601 | 1,842,740 | 36 of 41 | 18 | 0 |
| 5400 | The profiles' own, as in `make soak-promises` | 1,515 | 1,856,611 | 36 of 41 | 19 | 0 |

| Seed, profile and count | What happened | Whose fault |
|---|---|---|
| 5300 `churn`, 7 | `datasets.ls` raised `NodeUnreachable` beside storms of resets, and named sound nodes | **The product's,** as [below](#the-products) |
| 5300 `outages`, 5 | `refs` and `datasets.ls` raised after 1.07 to `1.65 T`. Each was waiting for a silent member when the catalog froze, and then gave the catalog most of a new timeout | **The product's.** e843a930 mended only a list's later parts. By reading, the question that confirms a loss has a timeout of its own too |
| 5300 `churn`, 2 | An open of a lost dataset and a `datasets.ls` raised after 1.05 and `1.02 T`, beside resets and a holder's pause of `0.57 T` | **The product's.** Not traced |
| 5300 `defaults`, 2, and 5400 `outages`, 1 | Two gets raised `ObjectLost` for objects that had been freed. In the first, the job had ended `25 T` before, and the founder had restarted and was being reset. In the second the founder was cut off from the catalog | **The product's.** The first is the guarantees' job that "ended long ago". The second is not traced |
| 5400 `reconnects`, 1 | A put of keys in a job with one copy raised `ObjectLost`, naming a frozen holder. Promise 11m has such a put bring the object back | **The product's,** it seems. Not traced |
| 5400 `partitions`, 1 | A scatter could not make two copies. Its node had lost four of five members, and the fifth had been cut off twice, for `0.48 T` in all | **The product's:** [a short cut beside another](../bugs/transfer-short-cut-beside-resets.md) |
| 5300 `shuffles`, 1 | `store.shuffle` succeeded after `1.28 T`, with its node cut off from three members | Probably the rule's, since its put may take `T` for a silent node (6a). Not mended |
| 5300 `cramped`, 1 | A put of nearly a whole store raised `StoreFull`. The homes of copies that were pushed there had died, so those were promoted (6c), and the error says that they hold the room | The rule's, which knows of no promotion. Not mended |
| 5400 `crashes`, 11, and `mixed`, 5 | Gets succeeded over `T` after their owner was frozen | **Ours.** The two owners, in separate runs, woke within 2 ms of each other, and made 108 and 55 calls while the record has them frozen. A signal from outside had thawed them, about when the shell that had started the pass in the background ended |

So 19 of the 37 are the product's. No regression test was written for them.

## Two whole passes before the last fixes
They had six cores, three runs at a time, on a machine whose load was 30 to 120. Each has 41 profiles.

| Commit | Seed | Settings | Faults | Calls | Violations | Noisy |
|---|---|---|--:|--:|--:|--:|
| 773a9b69 | 4100 | The profiles' own | 1,560 | 1,841,425 | 52 | 24 |
| 065042a0 | 4200 | All encrypted | 1,568 | 1,701,559 | 6 | 438 |
| bb362dcf | 4100 | Nine profiles that had findings or stalls | 312 | 538,279 | 0 | 1 |

No run showed wrong bytes, a short list or a crash, or lost an object while one of its primaries' nodes survived.

### The product's
| Where | What happened | State |
|---|---|---|
| `secure`, 1 | `datasets.ls` raised after `1.6 T`. Its node was cut off just after the start, and a later part of the list gave the catalog a new timeout | Fixed in e843a930 |
| `shuffles`, 1 | `write_shuffle` raised `1.28 T` after its own node froze. It blamed the homes, and placed its packs four times | Fixed in f2cb3948 |
| `churn`, 1 | **`datasets.ls` raised `NodeUnreachable` beside storms of resets,** and named sound nodes, even its own. Three nodes were being reset, of which one had just restarted. Nothing stalled. By reading: each hasty list of `seek` has a gap, so datasets that were freed meanwhile are never struck off | **Open.** Seed 4100 met it at the same place at bb362dcf. It is probably behind many of the earlier noisy `job_call_cause`, too |
| `catalog`, 1 | `datasets.ls` raised while the catalog was down twice in a row, and named five sound nodes and not the catalog | **Open.** The error has cause, and is in time |
| `defaults`, 1 | A get raised `ObjectLost` for an object that was freed `26 T` before. Its job had ended, its founder had restarted twice, and the catalog was sound | **Open.** The guarantees allow it for a job that "ended long ago", but name no time. The frozen list does not allow it, so the rule stays |

### The rules that were mended
Each has a new case in the self-test, at the edge of what it allows. [The maintainers have read them](changed-tests-3.0.md#the-last-changes). [Three others were tightened](loosened-checks.md#a-second-reading-up-to-1e04b283).

| Where | Rule | Why it was wrong | Now |
|---|---|---|---|
| `choked`, 31 | `home_named` | The manual says that a stalled node is passed over for 10 s, whatever the timeout. The rule allowed `2 T`, which is 4 s here. The last came after 9.3 s | 10 s, but only after a choke of the caller's node or the named one |
| `heirs`, 3 | `list_loss_cause` | A writer died, and a living node was removed by force 1.2 s later. The lists then had the writer's last puts in doubt. The rule did not count a removal as a failure | It counts one that comes within `2 T` of a death |
| `etcd_outages`, 6 | `lost_cause` | All three holders were cut from the reader. One had restarted while the catalog was away, and so was not counted | A node that has run since the put counts if it is cut off |
| `shuffles`, 1 | `job_call_cause` | To make a shuffle puts its layout, and the caller reached no other node | That error is judged as any put's |
| `partitions`, 1 | `copies_made` | Our own first tightening was too narrow | An heir may leave out a suspect |

### The machine's
The old label `NOISY` says only that a stall *could* explain a finding. These have further evidence.

| Findings | Evidence |
|---|---|
| 21 noisy, in `scarce`, `datasets`, `churn` and `busy`: late errors and late timeouts | The drivers of three separate runs, which sample every 0.1 s, all stood still at the same instant, for 1 to 2.3 s. That happened twice. A process of 69 GB had used up the machine's memory |
| 7 violations in `bulk`: cached and pushed copies had gone | They follow the second of those stalls. The nodes had started with heaps of 1.7 GiB in place of 3.8, and a node whose neighbours take its memory evicts cache. One object with a single primary then lost that with its node |
| 3 noisy `home_named` in `choked` | Each came within half a timeout of a stall of 0.2 to 0.4 s |
| 4 hangs and 432 noisy findings in `resets`, and 6 in `churn` | Hosts waited for a core 74% of the time in the first, and for about 90% of each call that hung. The machine's load was 118, and we had started the planted bugs in a way that made the kernel ignore their `nice` |

None of those came back when the same profiles ran again on quieter cores, but for the one `ls` above.

# The first tester's runs
These had four cores of a machine whose load was 60 to 140, and whose host stole 15 to 35% of the time.

No pass ended with `PASS`. No run showed wrong bytes, lost data, a short list, a hang or a crash. Four kinds of false or misleading error were the product's, and one kind of late error is not traced. Deadlines are poorly judged, since in the busy profiles some thread of a host was waiting for a core 15 to 65% of the time.

## What the check covers
Its rules cover the five promises of the brief, and those of [the guarantees](../../docs/guarantees.md) but for the following, which only scripted tests or the simulator check.

| Not checked | Why |
|---|---|
| 6f, and promotion in 6c | A client cannot tell a primary from cache |
| 8c, 9d, 9i, 11k, 12h to 12j | Each needs a setting or a fault that no profile has |
| A failing or hanging disk in 9g | Only bits are flipped. The fault test has bad disks |
| 10g, 10h, saves and loads, fsspec | No profile runs a command |

New are the profiles `spilled_keys` and `reconnects`, frees of shuffles, and a read of every key at the end.

## The runs
| Commit | Seed | Profiles | Faults | Calls | Violations | Noisy |
|---|---|---|--:|--:|--:|--:|
| 7203773b | 3100 | All 40, two at a time | 1,452 | 1,368,371 | 66 | 396 |
| 88c324af to ee1bf71d | 3200 | 14, mostly of jobs, keys and the catalog. 8 had no finding | 343 | 615,478 | 7 | 27 |
| ee1bf71d and 0a3cb980 | 3400 | 15, mostly others. 8 had no finding | 652 | 434,479 | 382 | 205 |
| 0a3cb980 | 3400 | `catalog` again, with its fault mended | 22 | 57,984 | 1 | 0 |
| A branch with the new spilling | 3500 | `defaults`, `scarce`, `spilled_keys`, `detached` | 109 | 127,976 | 0 | 1 |
| A branch with 08c03b36 | 3500 | `flapping`, `crashes` | 90 | 91,107 | 0 | 23 |
| The same | 3500 | `flapping` again, alone | 64 | 47,515 | 2 | 0 |
| d1c4935d | 3500 | `flapping`, alone | 64 | 53,816 | 1 | 0 |

## Every violation
| Where | Rule | Cause |
|---|---|---|
| `catalog`, 1, 6, 1 and 1 | `catalog_named` | **The product.** The catalog came back late in a `datasets.ls`, which then blamed the sound homes of datasets that had been put meanwhile. 0a3cb980 mends that. **Two came after it,** with the catalog back at `0.73 T` under resets. Probably the second question to the catalog timed out, which still blames the homes. The error has cause, and only names the wrong party |
| `joins`, 42 | `unreachable_cause` | **The rule.** A job's scatter named a host that had never been a member, and raised, as 3c says. Only members are passed over. The 39 noisy ones went too |
| `shuffles`, 3 | `end_in_time` | **The rule.** `store.shuffle` succeeded, after a wait for the catalog and then one for the layout's only holder |
| `reconnects`, 1 | `error_type` | **The rule.** A rerun in a job with one copy lost its own new pieces with a node, and raised `ObjectLost`. That now needs `copies` failures during the call |
| `bulk`, 2 | `lost_cause` | **The rule.** A node that had just restarted took an object, and was cut from the reader. It counted as still down, and so as no new failure. Seven noisy ones in `detached` were the same |
| `catalog`, 379 | Eight rules | **The fault.** All nodes were cut from the catalog between its backup and the swap, so the "old" directory was current, and served. The true one was then rightly refused for good. The swap now waits until the cuts have ended |
| `flapping`, seed 3500, 2 and 1 | `owner_in_time` | **Not the machine, and not traced.** `OwnerDied` came after `1.30` and `1.36 T`, with stalls of `0.17 T`, from an owner whose faults handed over to each other. We suspected that commit, which lets an old answer earn 8 ticks, but d1c4935d lacks it and took `1.33 T` at the same place. A plain thaw into a one-way cut takes `0.9 T` |
| Four profiles, 20 | `copies_in_time` | **The machine.** Stalls covered 89 to 99% of the idle time in the eight that were printed. They now count as noisy from half a timeout less, which still fails a pass |

## The noisy findings
**Two kinds were the product's, and the label had hidden them.** One is [a home that restarts during a scatter](../bugs/jobs-scatter-fails-for-a-restarted-home.md). In the other, a job's scatter raised `NodeUnreachable` with three sound nodes left. One home was late, so its buffers went to the caller's node, which is the last resort. Another home then fell silent before its second copy, the call began again, and it passed over nothing more. That is fixed in a6dbd6b3.
Two stress tests with 6,700 scatters among cuts and resets did not meet it. Reading the record's homes beside the client's code gave the order of events, which then failed four times of four. A first try with an object of 2 MiB had passed, probably because its booking waits out the late home before anything is sent.

| Others | What is known |
|---|---|
| `copies_made`, 2 | The rule was outdated. Heirs now take over from a suspect, so `locations` can leave out a holder that has been silent for under `T/2`. The rule allows that only while the silence lasts, and the manual says so. **That is looser** |
| `lost_cause[freed]`, 2 | In one the catalog was cut off for the whole get, which the manual excuses, and the rule now does too. The other is not traced |
| `lost_cause[key]`, 1 | The product, and harmless. A read's `ObjectLost` named a lost producer, and also one whose overlapping reruns had just freed each other's pieces. Only the first producer is checked against its key. Reruns in sequence do not show it |
| `flapping` with 08c03b36, 18 | Errors after up to `2.06 T`, all within six seconds in which one node did not answer its own worker either. The first is at the same place as the violations above |
| `job_call_cause`, about 400 | Most that were printed are `datasets.ls`, often beside storms of resets, with hosts stalled for nearly the whole call. Under a light load, 599 lists of 599 succeeded beside resets every 50 or 300 ms. Not proved to be only the machine |
| `home_named`, false errors and late errors | Each lies within stalls that could explain it. Not traced one by one |

## A second opinion
A checker that shares no code with this one, and was written for version 2.0, was given a catalog that never fails. It ran 8 encrypted nodes with `T` = 4 s.
Three runs of 70 s had about 7,000 calls each. The one with only faults that must lose nothing broke no rule.
The two with crashes broke only rules that 3.0 has outdated: counts of jobs lag, and include what is lost. In the first of them memory was left, since its clean-up did not accept losses. Once it did, all came back.

## The simulator's seeds
Of 3,000 seeds of `jobs` at 7203773b, four failed. These were traced, from traces and a debugger.

| Seed | Cause |
|---|---|
| 20000000273 | A draining node that the catalog has yet to admit knows no member. So a job's put there fails at once, with "it is being drained", where it should wait to join. Since 0e04544e it says that it has not joined |
| 17000001123 | The founder was cut from a partner for `0.4 T`, and left it out of a company that the catalog never confirmed. A put then went to that partner and waited for the catalog, though others would have done |
| 17000001738 | A node's own link was slow and full. A piece counts as moved when the socket takes it, so the link looked idle, and a sound peer was taken for stalled |
| 17000002446, 17000002916 | The only holder was retired, and had just come back. The tester first took both for wrong answers, and then both for the checker's fault. But in the first, the reader had heard of that holder 0.18 s before its verdict, which 5a1ce88f mends |
| 18000000939 | [The checker's fault](loosened-checks.md) |
| 9000000023, from d99f50dd | [A starved node](../bugs/transfer-starved-node-is-taken-for-dead.md), whose pongs are 1.8 to 2.6 s old with `T` = 2 s |

Seeds 17000000986 and 23000000014 had shifted, and passed.

## The newest features, on real processes
| What was tried | Result |
|---|---|
| A shuffle and keys of twice the stores, in three racks with spilling: a drain during the writes, the loss of each rack, a rolling restart, a save and a load | All bytes were right, and the stores ended empty |
| fsspec with `overwrite=True` | **A write that failed lost the old file, and 122 of 202 reads during overwrites found no file,** which Zarr takes for zeros. Fixed in 32ba7a46, as was a move onto itself |
| `load --part` again after the load's end | It leaves a second job. The manual now says so |
| Snapshots of keys, with odd names, frees, a namesake job and no catalog | No flaw |
| The C library: bad input, a dead node, and handles that outlast their client | No flaw |
| Reconnecting: old views, forks, scopes, and shuffles across a restart | **To close an old store could end the job that a new one used.** `free` ignored its timeout, and `close` did not end the wait. Fixed in 4653b1c4 |
| `outages` with `T` = 4 s and a third of the load, where each start of a node or the catalog picks this release or [the next](../../tools/next_release.py) at random | `PASS`, with 26 faults and 19,885 calls |

Not tried: snapshots of a bucket, the Helm chart, and over 20 nodes.
