# The promise check for version 2.0

**[On the final code](#the-final-code), ca67822e, two of three seeds ended with `FAIL`, and the third with `NOISY`.** The machine was starved, and one seed was not finished. None showed a wrong byte, lost data or a crash. [Of four passes just before](#the-closing-passes), one passed.

**[The last passes](#the-last-passes) before those ended with `FAIL`.** They found a leak, false errors in short cuts, and a late free of a dataset, but no wrong byte, loss or crash. **Tests of two nodes with one name did lose data.**

**The full pass at cbe0a83b with seed 5601 ended with `FAIL`.** Its 32 profiles, 1,222 faults and 1,475,373 calls showed no wrong byte, loss or crash, and one violation. In `scarce`, a thawed home lacked its copy while three others remained. That was [an heir's doing](../bugs/jobs-heir-demotes-a-home.md).

**[The runs after paging, bookings and datasets as jobs' objects](#after-the-redesigns) ended with `FAIL`.** They found an empty `locations`, a failed put that left its dataset, two long drains, an evicted home, and two false `ObjectLost`. None showed a wrong byte, lost data or a crash.

**[Three full passes with jobs](#with-jobs) each ended with `FAIL`.** The last, at 79633119, had one violation: a freed object was called lost. The earlier two also had late and false errors, and long drains. None showed a wrong byte, lost data or a crash.

**[The last full pass before jobs](#all-24-profiles-encrypted-at-2ea92e6a), at 2ea92e6a and encrypted, ended with `NOISY`: no violation, but 25 false errors and 2 late ones in storms of resets, while hosts stalled.**

**The first full pass, at 97d56caf, ended with `FAIL`: 953 faults and 695,093 calls showed 7 violations.** All are delays, of two kinds that version 1.1 has too.
There were no wrong bytes, lost data, false errors or crashes. The machine was starved, so the pass says little about deadlines.
A review of the changed tests and a run of the earlier reproducers found two regressions, both in datasets and both fixed.

An independent review ran [the check](../../docs/testing.md#the-promise-check). The timeout `T` is 2 s, and 3.5 s in `slow`. Before the last pass only `secure` encrypted, though that is now the default between machines.

## The closing passes
An independent review ran all 32 profiles, 4 at a time on 7 cores, while the rest of the machine had a load of 50 to 120. It changed no rule.

| Commit | Seed | Faults | Calls | Result | Violations | Noisy |
|---|---|--:|--:|---|---|--:|
| cbbe4d64 | 5901 | 1,280 | 1,403,081 | `FAIL` | 378 in `calm`, 145 in `flapping` and 87 in `partitions`; 4 `dataset_gone` in `datasets`; 1 `owner_died_cause` in `swarm` | 1 |
| 231d8b15 | 5902 | 1,264 | 1,371,750 | `NOISY` | | 2 |
| 7b29aba4 | 5903 | 1,275 | 1,214,916 | `FAIL` | 2 `copies_in_time` in `calm`; 1 `owner_died_cause` in `slow` | 15 |
| 7b29aba4 | 5904 | 1,239 | 1,446,983 | `PASS` | | |

| Run | What was seen | Cause |
|---|---|---|
| 5901, the 610 | In each of the three runs one node stood still, for 7.3, 4.2 and 4.0 s, without waiting for a core. Each stop began within about 20 ms of a `create` of 3 to 4 MB. The 3 late errors in `partitions` came in a second stop of 0.9 s | Probably [`MADV_COLLAPSE` on the event loop](../bugs/store-new-pages-wait-for-every-core.md), which is open. There is no stack of these stops. During 5902, stacks showed nodes in that call for over 3 s, some perhaps as they started |
| 5901, `datasets` | A freed dataset stayed listed on a holder that was cut off from its founder | [The late free](../bugs/datasets-freed-stays-listed-after-a-cut.md), fixed in 9ee11c00 |
| 5901, `swarm` | `OwnerDied` for a worker that had been paused for `0.4 T`, during resets at the reader | Like [a short cut beside resets](../bugs/transfer-short-cut-beside-resets.md). Open |
| 5903, `calm` | Making copies left the links idle for `1.04 T` and `1.18 T` | Starvation. Stalls covered 97% of each call, and the review's own tests of namesakes shared the cores |
| 5903, `slow` | `OwnerDied` after the reader's second cut of `0.47 T`, which began `0.56 T` after its first had healed | Like [a short cut on a slow, full link](../bugs/transfer-short-cut-on-a-slow-full-link.md). Open |
| 5903, `scarce`, as noisy | A bit flipped in the home's copy during a detached scatter with three copies. The scatter raised `NodeUnreachable`, "it no longer has a copy" | **The product, and no stall.** By 6a that is `ObjectCorrupt`. [Open](../bugs/jobs-damaged-home-is-called-unreachable.md) |

The other noisy findings were late errors, by at most `0.3 T`, during stalls.

### The final code
These ran at ca67822e on 16 cores, up to about 30 runs at a time, because time was short. In one sample the host took 40% of those cores' time, and single profiles stalled for up to 65%. **So they say little about deadlines.**

| Seed | Profiles | Faults | Calls | Result | Violations | Noisy |
|---|---|--:|--:|---|---|--:|
| 5905 | all 32 | 1,286 | 1,234,231 | `NOISY` | | 1 |
| 5906 | 28, and `forks` a second time | 1,224 | 1,070,368 | `FAIL` | 46 `copies_in_time` in `secure`, `mixed` and `bulk`; 6 `no_hang` in `busy`, `secure` and `churn` | 358 |
| 5907 | all 32 | 1,308 | 1,343,792 | `FAIL` | 1 `unreachable_cause` in `drains`; 1 `copies_made` in `heirs` | |

With 5906, `calm`, `drains`, `dataset_drains` and `detached` were stopped unjudged. One process of the check judges on one core, and that held up twelve parallel runs. So 5907 and the last profiles of 5906 had processes of their own.

| Run | What was seen | Cause |
|---|---|---|
| 5906 | Slow copies, and drains of 22 to 29 s in the four that were read. Those profiles stalled for 47% to 65% of the time. The noisy findings include false errors and one `sigterm_drains` | Probably starvation. Not traced, and not repeated on quiet cores |
| 5907, `drains` | A scatter raised `NodeUnreachable` within 49 ms. Its node had left, and had restarted 0.14 s before the call, behind a cut that outlasted the call by `1.2 T` | Probably the check, since 3c lets a call to a node that was found down fail early. The rule stays |
| 5907, `heirs` | `locations` named one of two holders, 14 ms after the removal of a living node | That node was probably the second holder. Not confirmed, and the rule stays |

### Side checks
- **Restarts without proof,** at 231d8b15 with seed 5951, agree with [the other run](#restarts-without-proof). `heirs` had 694 violations, and none once a next life no longer counted as a job's end.
  `crashes` finished, with 6 `back_to_zero`, which 2c allows until `--orphan-time`, and 2 `owner_died_cause`. The one that was read is a free that raised `OwnerDied` for an owner that had died with the unproved life. A4 calls a free after the owner's end no error, but such an owner is only silent.
- **Namesakes,** at 7b29aba4: 24 runs of [random mistakes](namesakes-2.0.md#random-mistakes), with the namesake always in use and its worker leaving, lost nothing. The change to `test_a_node_whose_name_leads_members_to_another_stops` is as strict.

## The last passes
An independent review ran all 32 profiles, 8 at a time (16 for seed 5703), on 32 cores that other work shared. It changed no rule.

| Commit | Seed | Faults | Calls | Violations |
|---|---|--:|--:|---|
| 63727db9 | 5701 | 1,322 | 1,470,487 | 5 `back_to_zero` in `mixed`; 1 `owner_died_cause` in `swarm`; 2 `unreachable_cause` in `detached` |
| e09ba830 | 5702 | 1,227 | 1,469,413 | 15 `back_to_zero` in `churn`, `swarm` and `ranges`; 2 `unreachable_cause` in `detached` |
| f44ed3a2 | 5703 | 1,313 | 1,446,458 | 13 `back_to_zero` in `scarce`, `busy` and `churn`; 2 `owner_died_cause` in `busy`; 13 `dataset_gone` in `datasets` |
| 0f86a3c9 | 5704, its first 25 profiles | 1,079 | 1,010,478 | 1 `gone_after_free` in `choked`; 11 `dataset_gone` in `datasets`. Not traced |
| ac720bc9 | 5801 | | | 13 `dataset_gone` |
| ac720bc9 | 5802 | | | 1 `gone_after_free` |
| ac720bc9 | 5803 | | | 3 `unreachable_cause` |

The logs of 5801 to 5803 are lost, so only their verdicts are known: each ended with `FAIL`.

- **A leak (4c).** A node that stopped cleanly early in a cut lost its last word, yet removed its [file of lives](../lives.md). So its restart proved nothing, and other nodes kept its workers' objects.
  In a test of two nodes, SIGINT leaked. SIGKILL did not, nor did SIGINT with the file put back. All four leaking runs of 5701 and 5702 have a clean stop during a cut or resets.
  Those of 5703 were not traced. Its two `OwnerDied`, from frees, also follow such a stop. The first guess, that a plain kill and restart leaks, was wrong in 8 of 8 tries. d8525afa keeps the file, and its test passes.
- **False errors (2b), not traced.** Four scatters raised `NodeUnreachable`, and a get `OwnerDied`. Each met a cut of under `T/2`, beside resets or the start of a second cut. Hosts stalled for 0.1% of the time at most.
- **A late free (10d), not traced.** A dataset was still listed on a node over `T` after its free, while the node that had put it was cut off from that one in one direction.

### Two nodes with one name
| Set-up | At 254ab395 | At f44ed3a2 |
|---|---|---|
| A rightful node with objects, in its first `4 T`, meets an older and empty namesake | **It exits, its job ends, and 6 of 6 objects are lost** | It stays, and nothing is lost |
| A node with sole copies is drained or gets SIGTERM beside a namesake, with the rightful node paused or awake. Four cases and two controls | All pass | **With the rightful node paused, the drain succeeds, and then 5 of 5 sampled objects of a worker give `ObjectLost`.** The job's objects survive, and the other cases pass |

Each ran once. The cases with a paused node, and the first row, were then repeated under load. At 0f86a3c9 the first row passed 4 of 4 times.
**The drain's loss is open: it showed in 5 of 20 runs at 0f86a3c9, and in 6 of 12 at 254ab395,** so f44ed3a2 did not cause it. In the 8 that were examined, neither the seed nor the rightful node had the objects, and `locations` was empty.
The namesake had exited in 3 of those, and in 5 it still ran. It had probably taken the sole copies.

To repeat it, use the helpers of `test_namesakes.py`. Start `SEED` and `NAME`, call `put_all_kinds` and `hide_name`, and start `ONLY_OBSERVER`. Scatter 40 objects of a job and 40 of the seed's worker there, with one copy.
Pause `NAME` until it is down, start its namesake, and after `T` drain and stop `ONLY_OBSERVER`. Thaw `NAME`, wait `3 T`, and get the objects on the seed.

### Restarts without proof
A variant of the check, whose restarts lack proof of the former life's end, ran at ac720bc9 with seed 5851. **It had 746 violations in `heirs`: 469 `job_gone` and 277 `gone_after_free`. The driver of `crashes` did not finish.**
Those logs are lost, so both ran again at f006df52, with each node's file of lives removed before its restart. **The check was at fault in both.**

- `heirs` had 256 violations of the same two rules. The check takes a node's next life for the end of its former jobs, which by 2c needs the proof. Judged without that assumption, and with no job allowed to end for a node's death alone, the same record has none.
- The driver of `crashes` ran out of its 380 s. It spent 253 s on 200 gets in a row that raised `OwnerDied`, since an owner that is not proved dead is only silent. So that run has no verdict.

### The changed tests, reviewed
They were judged by reading.

| Change | Verdict |
|---|---|
| 2a947b2f, leases and `OwnerGone`; 485bbd7b, the simulator's unjoined node; c067aef4, stripes; 46e35b20, `NumberMap`; d45b0e06, the memory formula | As strict, for the new behaviour |
| 2a947b2f, a job ends at a restart | Narrower: it now needs the same socket, as 2c says |
| 2a947b2f, `AProvedNameIsNotGivenUpOnTheWordOfACaller` | Weaker. Nothing tested that a new node keeps a proved name, which was the first loss above. f44ed3a2 adds that test |
| 2df99768, an abrupt exit | It checks more counters, but waits up to 120 s instead of 0.5 s. No promise gives a time |
| 6f905c8c, four tests of the spare link | They went with their mechanism. One checked that a short cut on a long path gives no error, and that commit has no replacement |
| 9c8a22ec, the slow source | A fair replacement, but it fails and is not run |
| d0bb63da, runs for each benchmark | Weaker: the widest cases need only two runs |

The guarantees have every row from 1a to 10h of the frozen list. [Four of them read narrower](#four-guarantees-against-the-frozen-list).
The promise check is not among the checks of 11k.

### Four guarantees against the frozen list
They were compared at cd22befb with the source, with version 1.1 (e183981d), and with the page that the list was made from (28e99c76). The product keeps none of the list's wider sentences, so no wording was restored.

| Promise | The limit | In version 1.1 | Verdict |
|---|---|---|---|
| 3e | Of jobs that all wait for room, the youngest fails after a sixteenth of `--full-timeout` | No | **Narrower, and not among the list's intended changes.** [The journal of bookings](../bookings.md#jobs-of-many-calls) has the reason |
| 6a | Eight full nodes in a row end the search | Yes | The list's summary left it out |
| 6a | A job's scatter raises if its named node is lost before all copies are confirmed | Only before the second copy | Narrower for a detached object with three or more copies |
| 6e | The search for a rack ends after 64 nodes or four refusals | Yes | The list's summary left it out |
| 10d | The caller's node or one of four others must remember a free | Yes | The same words, but **the product broke them** until f006df52 |

The caller's node forgot a free `2 T` after the recorders had confirmed it. On 10 nodes, a holder was cut off, a dataset was freed, and all but the caller and that holder restarted. After the heal, 3 of 6 callers read the dataset again.
With a paused holder, or relays that kept the bytes of dead nodes, the holder still heard of the free, and 5 of 12 callers said `ObjectLost` instead of `ObjectFreed`.

### Two rules of the fault test, at 26005587
| Rule | Verdict |
|---|---|
| A detached object may be scattered from a draining node (8b) | As strict. One that is scattered to it is still caught |
| A node that is cut off from all others may call a freed, detached object lost (2b) | Right by 7a, but too wide. Doctored records passed in which the free could not have reached the reader's copy, and in which the error was `ObjectCorrupt`. It was not merged |

### The reproducers, at 254ab395
Of 151, 127 were sound, and 5 need NFS, cgroups of version 2 or Python 3.12. Six ran at a time, at a load of about 50.

| Scripts | Why not sound |
|---|---|
| 1 | **The product (9g).** If the disk hangs just after a large put and its free, 120 of 128 MiB stay held, and a get raises `StoreFull` though another node has the object. It failed twice, and passed with a wait of 2 s before the hang |
| 1 | **Unexplained.** A `LocalCluster` in a cgroup of 1 GiB took over 30 s in two of three runs |
| 1 | **Unexplained.** The gather after a rolling drain failed in its set-up, and not in a second run |
| 2 | Their set-ups are wrong: one assumes where a second copy goes, and one removes a directory that is still being written. Equivalent scripts, read and found as strict, pass |
| 14 | Outdated, by their messages and the earlier reviews: the deleted plugin (5), `.path` (4), where second copies go, `owned_here`, SIGTERM's wait for workers, and puts that now fit (2) |

## After the redesigns
An independent review ran all 32 profiles, but in parts, and on four commits. **No whole pass ran on one commit.**
Two profiles are new: `ranges` has gets of ranges and `locations_many`, and `paged` adds small stores that are riddled with pins. No figure says how many objects it really paged.

Each row is one command on 10 cores, and took two to three minutes. The two *starved* rows ran at low priority beside builds, at a load of 100 to 230. "f2397295+" also had the change of cbd71cd1.

| Commit | Seed | Profiles | Faults | Calls | Stalled | Violations | Noisy |
|---|---|---|--:|--:|---|---|--:|
| 77c31ee8 | 5501 | `jobs`, `rolling`, `handovers`, `mixed`, `bulk`, `cramped` | 416 | 247,964 | 0-4% | | |
| 77c31ee8 | 5501 | Starved: `datasets`, `scarce`, `dataset_drains`, `churn` | 163 | 136,370 | 41-68% | 26 `no_hang` | 148 |
| 77c31ee8 | 5502 | Starved: `ranges`, `paged`, `heirs` | 65 | 146,985 | 50-64% | 16 `copies_in_time`, 1 `no_hang` | 101 |
| 77c31ee8 | 5503 | `waves`, `notices`, `joins`, `drains`, `choked`, `crashes`, `partitions`, `masses` | 243 | 386,473 | 9-41% | 2 `no_hang`, 1 `gone_after_free` | 1 |
| 77c31ee8 | 5504 | `ranges`, `paged`, `scarce`, `churn`, `dataset_drains`, `datasets` | 258 | 251,780 | 5-28% | | |
| 77c31ee8 | 5505 | `swarm`, `slow`, `starve`, `shares`, `detached`, `forks`, `secure`, `resets`, `flapping`, `heirs` | 320 | 303,790 | 7-59% | | 36 |
| f2397295+ | 5506 | `resets`, `secure`, `drains`, `datasets`, `paged` | 211 | 300,614 | 8-31% | 1 `failed_put_leaves_nothing` | |
| f2397295+ | 5507 | `calm`, `busy`, `jobs`, `waves`, `rolling`, `ranges` | 171 | 357,016 | 9-27% | 1 `copies_made`, 4 `gone_after_free` | 11 |
| b893280c | 5508 | `jobs`, `heirs`, `notices`, `dataset_drains`, `churn`, `scarce`, `handovers` | 438 | 325,446 | 6-55% | 1 `kept` | 24 |
| b893280c | 5509 | `mixed`, `crashes`, `paged`, `rolling`, `bulk`, `swarm`, `cramped` | 275 | 274,881 | 0-7% | | |
| b893280c | 5510 | `ranges`, `joins`, `datasets`, `partitions`, `drains` | 205 | 232,646 | 0% | | |
| a0710d8a | 5511 | `jobs`, `ranges`, `paged`, `datasets`, `mixed`, `dataset_drains` | 243 | 268,355 | 8% in `jobs` | 2 `lost_cause` | 1 |

| Run | What was seen | At fault |
|---|---|---|
| `jobs` 5511 | Two reads raised `ObjectLost` within `0.27 T`, in a split that hid the founder. The home was on the reader's side, but had no copy. Both objects were read later | The product (6a), [as with 5508](../bugs/jobs-cut-off-home-drops-its-copy.md). [The trace](#the-two-losses-of-seed-5511) is below |
| `jobs` 5507 | `locations` gave an empty list for a living object with three copies. Its founder had died, and the caller's node had been deaf for `0.29 T` | The product. 1b6d0b01 is meant to fix it |
| `secure` 5506 | A draining node passed on a dataset with one copy, was cut off, raised, and was killed. The dataset stayed, and the error had no name | The product (10d). The error now has the name, and [the leak is open](../bugs/datasets-put-whose-node-dies-at-its-end.md) |
| `drains` 5503 | With 7 of 8 nodes draining, two drains succeeded after 20.6 and 21.4 s, against a limit of 20 s | Probably the product. [Not traced](../bugs/owners-many-drains-outlast-their-patience.md) |
| `churn` 5508 | After its founder had left, a detached object's healthy home no longer had it. Two others did | The product (2a). An heir cannot know the home, and presumably demoted it |
| `jobs` 5508, as noisy | Two scatters into jobs gave refs while their homes were cut off. A get on each home then raised `ObjectLost` | The product (6a): the chosen node was passed over. The stalls hid this, so noisy findings need reading too |
| `waves` 5503 and 5507 | Freed objects gave `ObjectLost` after 8, and 5, of 9 nodes had died within 3 s | Probably the check. A free lasts only while one of its four recorders does (11h). The record does not name them, so the rule stays |
| Starved, 5501 | Drains and puts took up to 37 s. In three separate clusters they ended within the same few seconds, with stalls over 90% of each | Starvation. The 17 of 5502 were not traced |

The noisy findings of 5505 are in `resets` and `secure`, and most are false errors in storms of resets. With 5506 and half as many runs at once, those profiles had none.

### The two losses of seed 5511
Both objects came from one scatter into a job with two copies, from node 1, with node 3 as their home.

| Seconds | The record |
|---|---|
| 21.15 | The scatter begins. Its other objects hold it up, and seven of the ten fail in the end |
| 24.08 | A split parts nodes 0, 3 and 5 from 1, 2 and 4 |
| 25.70 | The scatter gives both refs, `0.81 T` into the split. For the one that was located, the founder names nodes 2 and 4, and not the home |
| 25.72 | `contains` on the home is false for both |
| 26.20 to 26.25 | Nodes 2 and 4 read both |
| 26.41 and 26.44 | The reads on node 0 raise `ObjectLost` |
| 26.78 | The split has healed. Node 0 reads both at 28.05 |

So the reads were right, since no copy was known on their side. The scatter was wrong to succeed without the home. The record does not show whether the home had dropped its copies, by [rule P1](../jobs.md#rules), or never had them.
We first suspected the search, and the damage to the reader's packets. Neither is needed to explain it. Since fdba331d such a scatter raises.

### The relaxed rules, reviewed
The three narrowed rules gave no new violation on nine kept records, and judged the runs from 5506 on.

| Rule | Verdict |
|---|---|
| An object that may have been lost before its job's end | Too wide, since any deaths anywhere excused it. Now no sure holder may have survived |
| A silent holder may be left out of `locations` | Too wide. Another node's view now counts only if the caller may have asked an heir |
| `refs` may raise `NodeUnreachable` | Too wide. A node that all have long known to be dead is no longer an excuse |
| A put that races its job's end may raise `ObjectFreed` | Harmless, and seen 7 times, though the manual then named only `JobEnded` |
| A draining node may refuse a scatter that names it | Right, by 8b |
| `sigterm_drains` excuses the objects of silent workers | Right: 8d covers only jobs' objects. It trusts the node's own log |

### The tests that changed since 095eb1ec
The review read the changes to the simulator's checks, and to most tests of promises. Of the deleted tests of moving, preemption and keepers it read some twenty. It judged the rest, and their successors, by their names.

| Finding | Outcome |
|---|---|
| 9c had lost its promise for a store with no pins. Random puts and frees in 64 MiB met `StoreFull` on 6 of 6 seeds, with up to 1.7 MB to spare. At 095eb1ec they never did | The promise is back, as a known issue |
| The simulator excuses a demoted home once an heir may have acted, and a dropped copy that was never committed | These are the two cases of 5508. Promises 2a and 6a have no such exceptions, so both became known issues. fdba331d fixed the second, and that excuse now covers a home only if it drains |
| 3e lets the youngest job fail sooner | By design |
| `GainNothingFromATarget...` would pass if a drain gained for ever, with gaps of `2 T` | A strict version fails, with one gain after `10 T`. The weaker test stays |
| `LastCachedCopies` no longer bounds how many readers retain a copy | Documented, and a test shows that retaining ends |
| No test was left of a late free on a full heap | One was added |
| A cluster test ran a unit test that no longer existed | Removed |
| The deleted tests of moving, preemption and keepers leave no promise without a test. But none now times a dataset's repair behind a long drain of datasets | Left. Datasets now use the repairs of objects, which have such tests |
| No test asks any more that a put which fits need not wait at all for one whose worker has stopped | 9a allows a wait, and a test shows that the stopped worker loses its booking |

### The reproducers
Of the 125 for earlier bugs, 110 were sound. Four ran at f2397295+, and the rest at 77c31ee8. The one of an incast first failed in its set-up on two shared cores.

| Scripts | Why not sound |
|---|---|
| 1 | **A regression.** 178 of 200 gathers raised `StoreFull`, against none at 095eb1ec, since the heap kept the size that it had before the cgroup's limit was raised. 9899b556 fixed that, and the script is sound at a0710d8a. A get is still refused at once by a full heap |
| 2 | They need a put that cannot fit between pins, and it now fits |
| 5 | They use `.path`. All are sound with the copy's own path |
| 7 | As before: the deleted plugin (4), SIGTERM's wait for workers, `owned_here`, and where second copies go |

## With jobs
The check now has six more profiles and twelve more rules, for [the promises of jobs and members](promises-of-2.0.md). Five runs at a time had 10 cores, on a machine whose other cores were overloaded.

| Commit | Seed | Profiles | Faults | Calls | Violations | With the corrected rules |
|---|---|---|--:|--:|--:|---|
| 9210b348 | 5301 | `jobs`, `heirs`, `rolling`, `joins`, `waves`, for 35 s | 59 | 165,075 | 2,901 | Not judged again. About 1,850 were `ObjectLost` after a job's end, since fixed. Detached objects were not yet a job's, and the check took hosts that had yet to join for alive |
| 316e4bbb | 5302 | `jobs`, `heirs`, `waves`, `swarm`, `cramped` | 134 | 241,480 | 24 | 1 `lost_in_time` in `jobs`, at `1.53 T` |
| 3039d905 | 5303 | all 30 | 1,189 | 1,401,526 | 79 | 18, below, and one that was the driver's fault |
| a5e12788 | 5304 | all 30 | 1,176 | 1,371,600 | 10 | The same |
| 79633119 | 5305 | all 30 | 1,190 | 1,386,580 | 1 | The same |

| Seed 5303 | Profiles | Entry |
|---|---|---|
| 11 `no_hang` | `drains`, `churn` | [Drains outlast their patience](../bugs/owners-many-drains-outlast-their-patience.md) |
| 4 `lost_in_time` and 1 `gather_in_time`, at up to `1.16 T` | `jobs`, `secure` | [A new steward makes an error late](../bugs/jobs-new-steward-makes-an-error-late.md) |
| 2 `gone_after_free` | `choked` | [A freed object is called lost](../bugs/jobs-freed-object-is-called-lost.md) |

| Seeds 5304 and 5305 | Profiles | Entry |
|---|---|---|
| 5304: 4 `unreachable_cause` and 1 `lost_cause` | `churn` | [A short cut just after a restart](../bugs/transfer-short-cut-just-after-a-restart.md) |
| 5304: 2 `lost_in_time`, at `1.27 T` and `1.31 T` | `jobs`, `crashes` | [A new steward makes an error late](../bugs/jobs-new-steward-makes-an-error-late.md), before its partial fix |
| 5304: 2 `sigterm_drains` | `joins` | None, and not traced. Two nodes stayed to their deadline with 2 and 6 objects left, each while another machine was dark. Those may have been its workers', which no drain can move. If so, the rule asks too much |
| Each seed: 1 `gone_after_free` | `choked` | [A freed object is called lost](../bugs/jobs-freed-object-is-called-lost.md) |

With seed 5304, the command for the first ten profiles was interrupted after all ten had been judged. Six profiles stalled for 12% to 24% of the time. With 5305, none stalled for over 12%.

With 5303, `rolling`, `waves` and `heirs` passed under the first rules too. `calm`, `flapping`, `resets` and `churn` stalled for 11% to 30% of the time, and the others for under 10%.
The links are capped, so no run opened several connections for a pair.

**These rules for jobs were changed after they had fired.** A second review checked the first. The others were [reviewed later](#the-relaxed-rules-reviewed).

| Rule | Change | Why |
|---|---|---|
| `lost_cause`, `gone_after_free` | `ObjectLost` for a freed object is a note if the reader could not reach some living node. Its bytes remain a violation | A node that is cut off hears of a free as in promise 10d |
| `gone_after_free` | An object that may have been lost before its job's end may stay lost | A ref does not name its job |
| `copies_made` | A holder that is silent for any node may be left out of `locations` | Any node may be the heir that answers |
| `job_call_cause` | `refs` may raise `NodeUnreachable` while one member is silent for another | It gives no list that may be incomplete |
| `error_type`, `unreachable_cause` | A put that races its job's end may raise `ObjectFreed`. A scatter may be refused by a draining node that it names | The interface says only that such a put raises, and that puts are passed on |

In `joins` the driver made a job with three copies 0.65 s after the start, on a node that knew one other, and was refused. It now waits for `T` first.

## All 24 profiles, at 97d56caf
Three runs at a time shared 6 cores with builds of low priority, on a machine whose load was 60 to 110.

    .venv/bin/python tests/promises/check.py --seed 5101 --parallel 3

| Profile | Faults | Flipped bits | Calls | Time stalled | Violations | Noisy |
|---|---|---|---|---|---|---|
| `crashes` | 51 | 0 | 46,306 | 46.7% |  | 1 `copies_in_time`, 1 `lost_in_time[push]`, 3 `owner_in_time` |
| `partitions` | 39 | 0 | 46,248 | 51.3% |  | 1 `owner_in_time`, 1 `timeout_cause[late]` |
| `calm` | 0 | 0 | 55,121 | 61.6% | 6 `copies_in_time` |  |
| `flapping` | 61 | 0 | 40,937 | 32.6% |  | 1 `owner_in_time` |
| `resets` | 27 | 0 | 73,264 | 53.5% |  |  |
| `choked` | 15 | 0 | 49,286 | 45.4% |  |  |
| `scarce` | 24 | 1,109 | 51,370 | 24.9% |  |  |
| `churn` | 47 | 0 | 56,374 | 45.6% |  |  |
| `datasets` | 43 | 0 | 15,198 | 22.7% |  |  |
| `mixed` | 50 | 223 | 55,536 | 37.3% |  | 3 `owner_in_time` |
| `busy` | 56 | 0 | 38,528 | 24.2% | 1 `no_hang` | 1 `gather_in_time`, 2 `owner_in_time`, 1 `scatter_in_time` |
| `secure` | 41 | 0 | 53,616 | 50.8% |  | 4 `owner_in_time` |
| `slow` | 28 | 0 | 258 | 20.4% |  |  |
| `swarm` | 43 | 257 | 1,633 | 28.6% |  | 1 `owner_in_time` |
| `bulk` | 26 | 0 | 29,006 | 29.0% |  | 1 `lost_in_time[push]`, 3 `owner_in_time`, 1 `scatter_in_time` |
| `starve` | 0 | 0 | 429 | 1.8% |  |  |
| `shares` | 6 | 0 | 127 | 2.6% |  |  |
| `drains` | 45 | 0 | 38,843 | 26.5% |  |  |
| `dataset_drains` | 51 | 0 | 11,348 | 21.3% |  |  |
| `handovers` | 173 | 0 | 839 | 2.1% |  |  |
| `cramped` | 21 | 0 | 288 | 0.8% |  |  |
| `detached` | 24 | 0 | 6,655 | 4.8% |  |  |
| `forks` | 60 | 0 | 23,115 | 6.9% |  |  |
| `masses` | 22 | 0 | 768 | 5.4% |  |  |

| Violation | What was seen | Cause |
|---|---|---|
| 6 `copies_in_time` in `calm` | With no fault, scatters with several copies left the links idle for `1.01 T` to `1.46 T` | Starvation. Stalls covered about 90% of each call, and plain puts and gets took up to 2.2 s in that run. Version 1.1 does the same (below) |
| 1 `no_hang` in `busy` | A drain with a patience of 4 s succeeded after 20.1 s, against a limit of 20 s | Cuts overlapped throughout, and it ended 0.16 s after one from its node had healed. Its primaries did not change for 8 s. The record does not show owners' answers, which count as progress, so the cause is not proved. [Version 1.1](promise-check-1.1.md#at-7b50c34) had such a drain. This seed was not run there |

Outside `choked`, the notes were 22 `owner_in_time[across faults]`, 10 `gather_in_time` and 1 `scatter_in_time`.

### The same seed on both versions
These three ran at once on the same 6 cores, for most of the time beside a cluster of 81 nodes. They were a comparison, and no second try. A further run at e183981d, started by mistake, was stopped unjudged.

| Commit | Profile | Faults | Calls | Time stalled | Violations | Noisy |
|---|---|---|---|---|---|---|
| e183981d, version 1.1 | `calm` | 0 | 46,296 | 61.4% | 18 `copies_in_time` | 3 |
| a33c0476 | `calm` | 0 | 48,294 | 62.8% | 26 `copies_in_time` | 3 |
| a33c0476 | `crashes` | 51 | 52,612 | 49.8% | | 5 |

## Three profiles at 86b2db89
This commit has the later change to how owners watch their holders. The runs had seed 5102, on the same cores, and ended with `NOISY`: no violation, and 11 errors that were late while hosts stalled.

| Profile | Faults | Flipped bits | Calls | Time stalled | Noisy |
|---|---|---|---|---|---|
| `crashes` | 61 | 0 | 55,296 | 33.4% | |
| `scarce` | 14 | 1,118 | 54,353 | 37.5% | |
| `partitions` | 48 | 0 | 48,410 | 30.2% | 8 `owner_in_time`, 1 `gather_in_time`, 1 `lost_in_time[push]`, 1 `node_in_time` |

## All 24 profiles, encrypted, at 2ea92e6a
An independent review ran this once, on 32 cores. **It ended with `NOISY`, not `PASS`: 1,009 faults, 1,654 flipped bits and 811,016 calls showed no violation, and 27 findings that stalls may explain.**

    .venv/bin/python tests/promises/check.py --seed 5201 --parallel 10 --set '{"encrypt": true}' --show 10

The first ten profiles, `calm` to `mixed`, ran together and stalled for 20% to 45% of the time, so they say little about deadlines. The other 14 stalled for at most 1.3%, and had no violation or noisy finding.

| Profile | Time stalled | Noisy |
|---|---|---|
| `resets` | 45.0% | 6 `unreachable_cause`, 5 `owner_died_cause`, 2 `dataset_lasts[read later]`, 1 `dataset_call_cause`, 1 `owner_in_time` |
| `churn` | 42.3% | 9 `owner_died_cause`, 2 `unreachable_cause`, 1 `owner_in_time` |

25 are false errors: `OwnerDied` or `NodeUnreachable` for live nodes, and `ObjectLost` twice for a dataset that was read later. Two of those calls were also late, at `1.09 T` and `1.50 T`.
Each came during a storm of resets at the caller's node or the blamed one, with stalls of 1.4 to 2.2 s. Most say that the node "cannot be connected to".

**Starved cores are the likely cause.** At the same commit and with the same seed, `resets` and `churn` later passed on quiet cores, both plain and encrypted, with no findings and stalls of 5% to 7%.
That was a comparison, and the noisy run stands. No single finding was traced.

Outside `choked`, the notes were 14 `owner_in_time[across faults]` and 2 `gather_in_time`.

## The tests that changed since e183981d
The review read the changes to the check, to the simulator's checks, and to the tests that the guarantees named. It judged the deleted tests of the Snakemake plugin, of watched writers and of added files mostly by their names.
No rule of the promise check changed, nor did the fault test. The simulator's new excuses apply only to its new kinds of seed.

| Finding | Outcome |
|---|---|
| The test of read-only files gave way to one of the master's modes. On a `--group` node, a member who could not write a master of mode 0664 could write its copy, and another job then read the wrong bytes (10e) | Fixed in 5fb305e0, and seen to be |
| The test that a node removes nothing that is mounted in a dataset was deleted, though its guard stayed | Restored in 5fb305e0 |
| The unit tests of verdicts and the fuzzers' clusters have a fixed roster, so they run without the view | Left. The simulator and the view's own tests have it |
| Two of the simulator's new checks were narrowed after they had failed. Ordinary seeds do not time a push's report of a lost object (2f4a9198). A member may be down after `0.4 T`, and only the seeds for members ask for a cause (a33c0476) | Left. Version 1.1 had neither check |

## The reproducers, at a33c0476
These scripts are kept outside the project. Four or five ran at a time on the same 6 cores.

Of the 15 for this version's wrong answers and losses, 10 were sound. Four were not tried, since they need NFS, cgroups of version 2 or Python 3.12.
The one for Snakemake names the deleted plugin by default, and so had 13 of 21 cases wrong. With plain paths under `plasmid run` it had none.

Of the 125 for earlier bugs, 113 were sound, 2 showed a fault, and 10 failed in their set-up.

| Scripts | Why | What was done |
|---|---|---|
| 1, of two keepers | **A regression.** A put's `.path` raised `SystemFailure` if another thread's sweep had locked its new directory. With 16 threads, 18 of 5,439 opens failed, against 0 of 28,701 at e183981d | Fixed in 866bdaf9, after which 0 of 14,607 failed. The script itself was not run again |
| 5, one of which showed a fault | They reach the node's copy through `.path`, which is now the master's name | All are sound with the copy's own path. So are five others that had come to prove less, one of them once its master was moved out of tmpfs |
| 4 | They use the Snakemake plugin | `test_snakemake.py` has each one's trigger and result, with plain paths |
| 1, of a broadcast whose source falls silent | On shared cores, 6 of 40 readers still waited after `5 T` | Probably load. On shared cores, 7 of 40 waited for over `10 T` at e183981d, and the run beside it was cut off without figures. A pair of runs passed on both. On quiet cores, five rounds took 4.0 to 10.3 s, against 3.6 to 8.1 s at e183981d |
| 1, of an incast | It gives a gather 25 s, which probably ran out | Load. Beside three runs of the check it had not ended after 80 s. Without them, gathers took 18.3 and 19.4 s, against 17.9 and 17.2 s at e183981d, and the script passed |
