# The promise check for version 1.1

**The last pass, [at f42e775](#at-f42e775), found no violation. Further runs there showed that a killed node can leave an empty directory, and that a pinned page anywhere on the machine still breaks promise 10b.** The pass [at 7b50c34](#at-7b50c34) failed on one long drain, and first showed the effect of pinned pages. The pass [at c1cf56c](#at-c1cf56c) found no violation, but further runs there showed three bugs: a drain that does not give up, and two false errors. The pass [at 3889bf4](#at-3889bf4) failed on a busy machine, and showed two bugs: a false `OwnerDied` on a slow link, and a stream's late error. The pass [at cf3ea7a](#at-cf3ea7a) found no violation. [One between those two](#all-24-profiles-at-8d4a197), with more profiles and on a starved machine, failed. [An earlier one](#at-0a22453) found an unequal share, which has been fixed. The passes follow in order.

**At 28e99c7, before the fixes of version 1.1, 566 faults and 638,160 calls showed 19 violations, and no wrong bytes, lost data or crash.**
**At dac01c7, after most of the fixes, the check still fails: 555 faults and 689,833 calls showed 4 violations.** Each is a false `OwnerDied` after a short cut on a slow link. Two later fixes did not end such errors.
An independent review ran [the promise check](../../docs/testing.md#the-promise-check), which is in `tests/promises` with its frozen list of promises. The timeout `T` is 2 s, and 3.5 s in `slow`.

## The baseline, at 28e99c7
Every profile ran once, with 70 s of traffic. The pass was not repeated.

    .venv/bin/python tests/promises/check.py --seed 2701 --parallel 6

**The machine's 32 cores were shared with several builds,** and for the last minutes with three short runs of the check, one at a time. In the first eleven profiles, hosts stalled for 23% to 71% of the time.
Those runs say little about deadlines, since a late error that a stall could explain counts as noisy and not as a violation.

| Profile | Faults | Flipped bits | Calls | Time stalled | Violations | Noisy |
|---|---|---|---|---|---|---|
| `partitions` | 50 | 0 | 34,798 | 42.4% |  | 1 `scatter_in_time` |
| `flapping` | 42 | 0 | 42,164 | 49.2% |  |  |
| `crashes` | 60 | 0 | 60,758 | 35.9% |  |  |
| `resets` | 24 | 0 | 55,100 | 70.9% | 1 `no_hang` | 4 `copies_in_time`, 6 `owner_died_cause`, 3 `owner_in_time`, 1 `unreachable_cause` |
| `choked` | 12 | 0 | 46,635 | 69.6% |  | 1 `copies_in_time` |
| `calm` | 0 | 0 | 63,548 | 66.7% |  |  |
| `scarce` | 27 | 1,130 | 50,536 | 45.6% |  |  |
| `datasets` | 58 | 0 | 15,502 | 22.8% |  |  |
| `mixed` | 38 | 234 | 64,184 | 47.1% |  |  |
| `churn` | 51 | 0 | 54,844 | 57.3% | 1 `path_opens` | 1 `dataset_in_time`, 2 `owner_died_cause`, 1 `owner_in_time` |
| `secure` | 44 | 0 | 61,788 | 53.6% |  |  |
| `busy` | 47 | 0 | 41,585 | 3.2% | 1 `copies_in_time` |  |
| `swarm` | 44 | 250 | 1,413 | 0.0% |  |  |
| `bulk` | 22 | 0 | 44,365 | 0.3% | 1 `push_undelayed` |  |
| `starve` | 0 | 0 | 565 | 0.0% | 1 `no_hang` |  |
| `slow` | 35 | 0 | 233 | 0.0% | 13 `owner_died_cause` |  |
| `shares` | 12 | 0 | 142 | 0.0% | 1 `push_shares` |  |

### The violations
| Rule | Profile | What was seen | Reproducer with the same symptom |
|---|---|---|---|
| `owner_died_cause`, 13 times | `slow` | Gets raised `OwnerDied` for an owner that answered, during cuts of under `T/2` | `known_short_cut_on_a_long_path_gives_an_error` |
| `no_hang` | `starve` | A get beside lone reads took 70.5 s | `known_lone_reads_starve_a_get` |
| `push_shares` | `shares` | One destination received 1.2 MB while three others received 17 to 19 MB each | `history_later_destinations_get_a_tenth_of_a_share` |
| `push_undelayed` | `bulk` | A push between sound nodes left their links idle for `0.62 T`, while the destination was cut from a third node | `known_push_waits_for_a_third_node` |
| `path_opens` | `churn` | Opening a path raised `SystemFailure` for a missing file in the store, while the caller's drained node was being stopped | New for a path. `history_dataset_put_blames_the_system_for_its_dead_node` shows the same error for a put |
| `no_hang` | `resets` | A scatter with two copies succeeded after 22.8 s, against a limit of 20 s. Storms of resets lasted for 22 s of that time, and stalls of the machine for 21 s | None. The cause is unknown |
| `copies_in_time` | `busy` | Before any fault, a worker's first scatter with two copies left the links idle for `1.02 T`, against a limit of `T`. Stalls took 0.14 s | None. This was the check's own error: it had not begun to sample the links, and counted that time as idle |

Earlier passes at the same commit also broke `scatter_in_time`, `lost_in_time`, `owner_in_time`, `full_cause` and `error_type`, and `no_hang` for a put that waited for room. This pass showed no violation of those kinds.

### The notes
A note is a finding that the record cannot decide, or on which two promises conflict.

| Profile | Notes |
|---|---|
| `flapping` | 8 `owner_in_time[across faults]` |
| `choked` | 16 `copies_in_time[choke]`, 18 `dataset_call_cause[choke]`, 1 `dataset_in_time[choke]`, 58 `dataset_lasts[choke]`, 13 `gather_in_time[choke]`, 4 `lost_cause[choke]`, 3 `lost_in_time[choke]`, 203 `owner_died_cause[choke]`, 61 `owner_in_time[choke]`, 108 `unreachable_cause[choke]` |
| `scarce` | 1 `scatter_in_time` |
| `churn` | 1 `failed_put_leaves_nothing[dataset]` |
| `busy` | 4 `gather_in_time[sound objects were still arriving]` |

## After the fixes, at dac01c7
Every profile ran once, with seed 2702 and five runs at a time. The pass used the check as it was first written, before it was split for `tests/promises`. It ended with `FAIL`, and was not repeated.

**The machine's load was 57 to 134 on 32 cores,** from builds and other tests. In eleven profiles, hosts stalled for 17% to 66% of the time, so those runs again say little about deadlines.

| Profile | Faults | Flipped bits | Calls | Time stalled | Violations | Noisy |
|---|---|---|---|---|---|---|
| `flapping` | 43 | 0 | 40,650 | 42.8% |  |  |
| `partitions` | 50 | 0 | 52,826 | 38.7% |  |  |
| `crashes` | 46 | 0 | 59,006 | 36.5% |  |  |
| `resets` | 18 | 0 | 64,901 | 65.7% |  |  |
| `calm` | 0 | 0 | 68,910 | 62.2% |  | 1 `timeout_cause[late]` |
| `datasets` | 44 | 0 | 14,248 | 16.7% |  |  |
| `scarce` | 25 | 1,216 | 53,162 | 44.2% |  |  |
| `choked` | 15 | 0 | 50,537 | 51.9% |  |  |
| `churn` | 40 | 0 | 71,549 | 55.3% |  |  |
| `mixed` | 61 | 270 | 67,289 | 20.1% |  |  |
| `busy` | 47 | 0 | 40,644 | 12.7% |  |  |
| `secure` | 44 | 0 | 69,689 | 44.8% |  |  |
| `swarm` | 49 | 281 | 1,564 | 3.1% |  |  |
| `bulk` | 33 | 0 | 34,020 | 9.7% |  |  |
| `slow` | 30 | 0 | 233 | 0.1% | 4 `owner_died_cause` |  |
| `starve` | 0 | 0 | 463 | 0.1% |  |  |
| `shares` | 10 | 0 | 142 | 0.0% |  |  |

The noisy finding is a scatter with a timeout of 0.01 s that ended 0.87 s late. Its worker recorded a stall for 0.85 s of that time.

### The violations after the fixes
All broke `owner_died_cause` (promises B2 and 2b) in `slow`: a gather raised `OwnerDied` for a healthy owner. Stalls explain none of them.
The profile ran again after each of two later fixes for this symptom, at loads of 50 to 80. These are all of those runs.

| Commit | Seeds | Faults | Calls | Violations |
|---|---|---|---|---|
| dac01c7 | 2702 | 30 | 233 | 4 |
| ade1a5c, with [a shorter queue](../bugs/transfer-first-burst-filled-a-slow-link.md) | 2702, 2703 | 57 | 458 | 2 |
| c9a0769, with [longer hedges](../bugs/transfer-hedges-never-opened-on-a-slow-path.md) | 2702 to 2705 | 122 | 907 | 2 |

| Commit | Seed | Call | Cut off | Length of the cut | The call ended | Reason given |
|---|---|---|---|---|---|---|
| dac01c7 | 2702 | `w19_19#1` | reader | `0.44 T` | 1.3 s after the cut | the connection keeps breaking |
| dac01c7 | 2702 | `w19_19#2` | reader | `0.42 T` | 1.2 s after the cut | the connection keeps breaking |
| dac01c7 | 2702 | `w12_12#4` | reader | `0.46 T` | 1.3 s after the cut | no answer |
| dac01c7 | 2702 | `w18_18#5` | owner | `0.47 T` | `0.38 T` into the cut | no answer |
| ade1a5c | 2703 | `w0_0#4` | owner | `0.42 T` | 1.2 s after the cut | no answer |
| ade1a5c | 2703 | `w8_8#5` | reader | `0.43 T` | 1.4 s after the cut | no answer |
| c9a0769 | 2703 | `w8_8#6` | reader | `0.44 T` | 1.5 s after the cut | the connection keeps breaking |
| c9a0769 | 2704 | `w8_21#0` | reader | `0.47 T` | 0.7 s after the cut | the connection keeps breaking |

The likely cause is that of [the short cut on a long path](../bugs/transfer-short-cut-on-a-long-path.md), which was open then. The broadcast fills links of 5 Mbit/s, so proofs are already late when the cut begins, and a new connection is slow to open after it. This was read from the calls and the links' counters. No packets were traced.

### The notes after the fixes
| Profile | Notes |
|---|---|
| `flapping` | 4 `owner_in_time[across faults]` |
| `partitions` | 1 `owner_in_time[across faults]` |
| `choked` | 32 `copies_in_time[choke]`, 28 `dataset_call_cause[choke]`, 4 `dataset_in_time[choke]`, 107 `dataset_lasts[choke]`, 2 `lost_cause[choke]`, 28 `owner_died_cause[choke]`, 15 `owner_in_time[choke]`, 14 `unreachable_cause[choke]` |
| `mixed` | 6 `owner_in_time[across faults]` |
| `busy` | 3 `gather_in_time[sound objects were still arriving]` |
| `secure` | 1 `gather_in_time[sound objects were still arriving]` |

### The reproducers
All 127 reproducers ran once at dac01c7, five at a time, at loads of 57 to 79. **125 were sound, 2 showed their bug, and none was unclear.** Both bugs are known to be open, and neither needs a busy machine to explain it.

| Reproducer | What was seen | Bug |
|---|---|---|
| `known_overlapping_faults_make_an_error_late` | The first case's error came after `1.20 T`. The second's was in time | [A holder is named late](../bugs/transfer-holder-named-late.md) |
| `known_short_cut_on_a_long_path_gives_an_error` | 1 of 8 cuts of `0.48 T` gave `OwnerDied` | [A short cut on a long path](../bugs/transfer-short-cut-on-a-long-path.md) |

Two of the sound ones prove less than that word says. `transfer_incast_on_a_shallow_switch_kills_healthy_owners` passed here, but [failed in four other runs](../bugs/transfer-incast-on-a-shallow-switch.md).
`transfer_large_gather_hangs_when_its_holder_dies` no longer hangs, but its error came after `1.6 T`, [which is late](../bugs/transfer-huge-gather-fails-late.md).

## At 0a22453
**572 faults and 797,129 calls showed one broken promise, an unequal share of a link, and no wrong bytes, lost data, crash or hang.** The check printed 98 violations and no noisy finding. The other 97 came from the way the pass was started.
Every profile ran once, with seed 2710 and six runs at a time, using the check as it was first written. The pass ended with `FAIL`, and was not repeated. It does not cover later commits, of which 51f50ef changes gathers.

**The machine's load was 11 to 52 on 32 cores,** partly from builds and other tests. Hosts stalled for at most 25% of the time, and for under 10% in 13 profiles.

| Profile | Faults | Flipped bits | Calls | Time stalled | Violations | Noisy |
|---|---|---|---|---|---|---|
| `flapping` | 48 | 0 | 52,887 | 10.2% |  |  |
| `crashes` | 49 | 0 | 62,130 | 8.1% |  |  |
| `choked` | 12 | 0 | 53,003 | 24.7% |  |  |
| `partitions` | 54 | 0 | 53,684 | 9.7% |  |  |
| `resets` | 32 | 0 | 92,694 | 19.6% |  |  |
| `calm` | 0 | 0 | 93,773 | 16.8% |  |  |
| `scarce` | 24 | 1,269 | 57,996 | 6.8% |  |  |
| `datasets` | 43 | 0 | 16,995 | 1.8% |  |  |
| `busy` | 43 | 0 | 48,859 | 0.7% |  |  |
| `churn` | 42 | 0 | 69,185 | 9.7% |  |  |
| `mixed` | 52 | 278 | 72,840 | 6.2% | 97 `gone_after_owner` |  |
| `secure` | 45 | 0 | 88,123 | 9.6% |  |  |
| `swarm` | 56 | 256 | 1,485 | 0.0% |  |  |
| `starve` | 0 | 0 | 450 | 0.0% |  |  |
| `slow` | 35 | 0 | 221 | 0.0% |  |  |
| `shares` | 7 | 0 | 142 | 0.0% | 1 `push_shares` |  |
| `bulk` | 30 | 0 | 32,662 | 0.4% |  |  |

### The violations at 0a22453
| Rule | Profile | What was seen | Likely cause |
|---|---|---|---|
| `push_shares` (promises B5 and 5b) | `shares` | In 6.9 s, one destination received 8.4 MB and four others 16.9 to 18.6 MB each. No fault was in force, and no host stalled | Plasmid: a destination stays excused after it has recovered |
| `gone_after_owner`, 97 times | `mixed` | Gets returned the right bytes of objects whose owners' nodes were recorded as frozen for over `T` | The test: both nodes had been thawed from outside |

**The unequal share is a bug, and is open at this commit.** The destination had been cut off for 4.3 s, and its push had failed. A new backlog began 4.2 s after the cut healed.
For the next 4.2 s that destination received 0.15 MB/s, while each of the others received 2.6 to 3.1 MB/s. Then it abruptly got its full share. Every push of that backlog succeeded.
Its bytes came in a steady trickle, far below a block at a time, so TCP was probably serving its connection badly. `Leads` should then hold the others back, and did not.
A likely reason is that an excuse lasts for up to 64 windows, and outlives both the connection and the backlog that earned it. This was read from the links' counters and the source, and was not traced or reproduced.

**The 97 late gets are false findings.** The shell that had started the check in the background ended during the run. That orphaned the check's process group, so the kernel sent `SIGHUP` and `SIGCONT` to the two frozen nodes, 0.1 s and 3.8 s before the check thawed them.

- Both nodes logged a reload at that moment, though the run had no such fault, and then served their workers. So the owners were not silent.
- A stopped process that was started in the same way got the same two signals from the kernel.
- A copy of the record, with those two freezes ending at that moment and nothing else changed, is judged `PASS`.

A freeze in one of the other runs of that moment may also have ended early. Start the check from a shell that outlives it.

The profile `slow` gave no false `OwnerDied` in 221 calls. At the earlier rate of 2 in 907, that does not show that the bug is gone.

### The notes at 0a22453
| Profile | Notes |
|---|---|
| `flapping` | 1 `gather_in_time[sound objects were still arriving]`, 6 `owner_in_time[across faults]` |
| `choked` | 26 `copies_in_time[choke]`, 1 `copies_made[choke]`, 28 `dataset_call_cause[choke]`, 5 `dataset_in_time[choke]`, 108 `dataset_lasts[choke]`, 1 `lost_cause[choke]`, 7 `owner_died_cause[choke]`, 19 `unreachable_cause[choke]` |
| `busy` | 5 `gather_in_time[sound objects were still arriving]` |

`copies_made[choke]` is new: `locations` named too few holders soon after an object was made with several copies, while a host could receive no payload. The record of a run that passes is not kept, so this note was not examined.

### The reproducers at 0a22453
All 127 reproducers ran once at 0a22453, five at a time, at loads of 24 to 53. **124 were sound, 3 showed their bug, and none was unclear.** All three bugs are known to be open. Two of them are false errors with no fault, and those two reproducers were sound at dac01c7.

| Reproducer | What was seen | Likely cause |
|---|---|---|
| `known_overlapping_faults_make_an_error_late` | The first case's error came after `1.20 T`. The second's was in time | A holder is named late, as before |
| `transfer_incast_on_a_shallow_switch_kills_healthy_owners` | With no fault, 40 of 800 objects gave `OwnerDied`, since the connection kept breaking | Connections back off behind a port that drops packets. The fix is partial |
| `transfer_large_gather_makes_its_node_seem_dead` | With no fault, the gather raised `NodeUnreachable` | Long passes over all of a gather's objects. The load was only about 30, so the bug does not need three runnable processes for each core |

Two of the sound ones prove less than that word says. `known_short_cut_on_a_long_path_gives_an_error` gave no error in 8 cuts, but gave one in 8 at dac01c7, and its bug is open.
`transfer_large_gather_hangs_when_its_holder_dies` did not hang, but its error came after `2.0 T`, which is late.

## At 51f50ef
**The check ended with `PASS`: 562 faults, 1,779 flipped bits and 782,680 calls showed no violation and no noisy finding.**
An independent review ran every profile once, with seed 2720, 70 s of traffic and six runs at a time. The pass used the check as it was first written, and was not repeated.

**The machine's load was 22 to 52 on 32 cores,** from this pass and other work. Hosts stalled for at most 13.0% of the time.

| Profile | Faults | Flipped bits | Calls | Time stalled |
|---|---|---|---|---|
| `partitions` | 52 | 0 | 54,449 | 2.0% |
| `crashes` | 36 | 0 | 56,663 | 3.2% |
| `flapping` | 50 | 0 | 53,176 | 3.1% |
| `choked` | 20 | 0 | 56,465 | 10.9% |
| `resets` | 29 | 0 | 97,256 | 10.5% |
| `calm` | 0 | 0 | 92,848 | 6.9% |
| `datasets` | 54 | 0 | 14,494 | 2.9% |
| `scarce` | 27 | 1,259 | 60,735 | 10.1% |
| `churn` | 35 | 0 | 69,712 | 13.0% |
| `mixed` | 47 | 260 | 68,822 | 9.0% |
| `busy` | 40 | 0 | 47,056 | 0.2% |
| `secure` | 40 | 0 | 74,878 | 11.3% |
| `swarm` | 47 | 260 | 1,494 | 0.1% |
| `bulk` | 37 | 0 | 33,797 | 0.2% |
| `starve` | 0 | 0 | 484 | 0.1% |
| `slow` | 38 | 0 | 209 | 0.1% |
| `shares` | 10 | 0 | 142 | 0.1% |

One pass does not show that the false `OwnerDied` in `slow` is gone. That profile made only 209 calls, and at c9a0769 it gave 2 such errors in 907. The bug of the short cut on a long path stays open.

### The notes at 51f50ef
| Profile | Notes |
|---|---|
| `flapping` | 8 `owner_in_time[across faults]` |
| `choked` | 15 `copies_in_time[choke]`, 32 `dataset_call_cause[choke]`, 105 `dataset_lasts[choke]`, 2 `gather_in_time[choke]`, 2 `lost_cause[choke]`, 1 `lost_in_time[choke]`, 8 `owner_died_cause[choke]`, 4 `owner_in_time[choke]`, 15 `unreachable_cause[choke]` |
| `busy` | 2 `gather_in_time[sound objects were still arriving]` |

Each kind was seen in an earlier pass. Those in `choked` arose while no payload could pass, where one promise asks a call to wait and another asks it not to hang.
In `flapping`, an error came over `T` after a first fault, but an answer may have slipped through before the second. In `busy`, a gather failed late while its sound objects were still arriving.
These are the check's own labels. The calls were not traced.

## At cf3ea7a
**The check ended with `PASS`: 604 faults, 1,828 flipped bits and 811,809 calls showed no violation and no noisy finding.**
An independent review ran every profile once, with seed 2801, 70 s of traffic and six runs at a time. The pass used the check as it was first written, and was not repeated.

**The machine's load was 5 to 21 on 32 cores.** Hosts stalled for at most 1.7% of the time, so this pass says more about deadlines than any earlier one.

| Profile | Faults | Flipped bits | Calls | Time stalled | Notes |
|---|---|---|---|---|---|
| `flapping` | 52 | 0 | 52,428 | 0.5% | 11 `owner_in_time[across faults]` |
| `crashes` | 55 | 0 | 60,622 | 0.7% |  |
| `choked` | 16 | 0 | 54,687 | 1.7% | 11 `copies_in_time[choke]`, 1 `copies_made[choke]`, 32 `dataset_call_cause[choke]`, 3 `dataset_in_time[choke]`, 128 `dataset_lasts[choke]`, 1 `lost_cause[choke]`, 8 `owner_died_cause[choke]`, 2 `owner_in_time[choke]`, 18 `unreachable_cause[choke]` |
| `partitions` | 51 | 0 | 56,409 | 0.4% | 1 `owner_in_time[across faults]` |
| `resets` | 31 | 0 | 108,997 | 0.9% |  |
| `calm` | 0 | 0 | 98,484 | 1.2% |  |
| `datasets` | 49 | 0 | 15,679 | 0.0% | 1 `dataset_lasts[short fault]` |
| `scarce` | 22 | 1,310 | 58,869 | 0.0% |  |
| `busy` | 54 | 0 | 40,516 | 0.0% | 1 `gather_in_time[sound objects were still arriving]` |
| `churn` | 45 | 0 | 87,277 | 0.0% | 1 `dataset_call_cause[short fault]` |
| `mixed` | 49 | 255 | 73,383 | 0.0% |  |
| `secure` | 60 | 0 | 69,301 | 0.0% |  |
| `swarm` | 46 | 263 | 1,388 | 0.0% |  |
| `starve` | 0 | 0 | 464 | 0.0% |  |
| `bulk` | 30 | 0 | 32,928 | 0.0% |  |
| `shares` | 14 | 0 | 142 | 0.0% |  |
| `slow` | 30 | 0 | 235 | 0.0% |  |

The notes were not traced, since the record of a run that passes is not kept. The two `[short fault]` notes are new in these passes: a call on a dataset failed during a fault of under `T/2`, which promise 10 does not forbid.

## Seven more profiles
The check in `tests/promises` gained the kinds of request and fault behind the bugs that were found after it was written: `drains`, `dataset_drains`, `handovers`, `cramped`, `detached`, `masses` and `forks`.
It also gained the rules `drain_keeps`, `push_in_time` and `fork_fails_cleanly`, and reads with `verify=False` in the older profiles. These are all the runs.

| Commit | Seed | Profiles | Result |
|---|---|---|---|
| cf3ea7a | 2810 | `drains`, `dataset_drains`, `detached`, `forks` | No finding |
| cf3ea7a | 2810 | `cramped` | Did not finish. The check's own error: it stopped freeing the full stores while pushes still waited |
| cf3ea7a | 2810 | `masses` | 15 `node_memory`, for 26 MB of heap after a scatter of 70,000 objects. The limit went by samples, and the scatter's peak fell between two. This profile's limit now counts those objects, at the documented 320 bytes each |
| cf3ea7a | 2811 | `cramped` | 3 `push_in_time`: [a push that waits for room misses a loss](../bugs/pushes-waiting-push-misses-a-loss.md) |
| 28e99c7 | 2812 | `forks` | 465 `views_hold`: children's views changed |
| 28e99c7 | 2812 | `drains` | 60 `owner_died_cause` and 20 `lost_cause`, for nodes that answered |
| 28e99c7 | 2812, 2813 | `dataset_drains` | No finding |
| 28e99c7 | 2813 | `handovers` | 9 `drain_keeps`: datasets were lost after a drain had succeeded |
| 61ce796 | 2814 | `handovers`, `dataset_drains` | No finding |
| 0ab46cf | 2820 to 2822 | `cramped` | 22 `push_in_time`, from the same open bug |
| 73dd4ff | 2820 to 2822 | `cramped` | With that bug fixed, one `push_in_time`, at seed 2821. Its only holder froze at 8.80 s. The push got room at 9.19 s, a put filled the store again at 10.21 s, and `ObjectLost` came at 12.12 s, after `1.66 T`. [The deadline started again when a push gave up its room](../bugs/pushes-giving-way-renewed-a-timeout.md) |

The runs at 28e99c7 show that three of the profiles find bugs that have since been fixed. `dataset_drains` does not find that version's races between two drains, so its passes prove little.
Two of those runs also had `error_type` findings, because a stream had no `verify` then. In `handovers` only one fault runs at a time, so the printed count of faults is some fifteen times too high.

### All 24 profiles, at 8d4a197
**The pass ended with `FAIL`: 639,670 calls showed no wrong bytes, lost data, crash or hang, but 84 violations and 203 noisy findings.** It had seed 2820, and five runs at a time.
The machine's load was over 85, and the five runs shared a few cores. In the first five profiles, hosts stalled for 53% to 76% of the time.

| Finding | Profiles | Cause |
|---|---|---|
| 6 `push_in_time` | `cramped` | The waiting push, as above. It was still open at this commit |
| 78 `copies_in_time` | `calm`, `resets`, `partitions` | Each of the nine that were printed took `T` to `2 T`, and a host stalled for over 90% of that time |
| 187 noisy errors and delays | `resets` | Hosts stalled for 76% of the time, during storms of resets |
| 16 more noisy findings | `calm`, `crashes`, `partitions`, `churn` | Stalls; they were not traced further |

To tell the machine from the system, `calm` and `resets` ran once more at 9be3935, with the same seed and each with a share of the machine to itself. Hosts stalled for 24% and 38% of the time, and neither run had a finding.

## At 3889bf4
**The check ended with `FAIL`: 569 faults, 1,749 flipped bits and 588,186 calls showed 18 violations and 123 noisy findings, but no wrong bytes, lost data or crash.**
Two findings are bugs that need no busy machine: a false `OwnerDied` in `slow`, and a stream's late error in `scarce`.
An independent review ran every profile once, with seed 2830, 70 s of traffic and six runs at a time. The pass used the check as it was first written, was not repeated, and does not cover later commits.

**The machine's load was 56 to 148 on 32 cores,** from builds and other tests, and the six runs got about seven cores. In ten profiles hosts stalled for over 30% of the time, so those runs say little about deadlines.

| Profile | Faults | Flipped bits | Calls | Time stalled | Violations | Noisy |
|---|---|---|---|---|---|---|
| `partitions` | 44 | 0 | 38,389 | 55.1% |  |  |
| `flapping` | 50 | 0 | 35,294 | 54.0% |  |  |
| `crashes` | 49 | 0 | 44,040 | 53.0% |  |  |
| `choked` | 11 | 0 | 35,840 | 70.4% | 4 `copies_in_time` | 1 `copies_in_time` |
| `resets` | 20 | 0 | 42,909 | 72.3% | 1 `no_hang` | 3 `copies_in_time`, 1 `dataset_call_cause`, 2 `dataset_in_time`, 4 `dataset_lasts[read later]`, 1 `lost_cause[freed]`, 2 `lost_cause[never read again]`, 1 `lost_cause[push]`, 1 `lost_in_time[push]`, 39 `owner_died_cause`, 9 `owner_in_time`, 1 `push_undelayed`, 52 `unreachable_cause` |
| `calm` | 0 | 0 | 52,433 | 71.6% | 11 `copies_in_time` | 4 `path_read_once` |
| `datasets` | 58 | 0 | 13,896 | 17.8% |  |  |
| `scarce` | 20 | 1,249 | 61,189 | 44.1% |  | 1 `owner_in_time` |
| `mixed` | 64 | 253 | 56,016 | 31.5% | 1 `no_hang` |  |
| `churn` | 44 | 0 | 65,358 | 55.7% |  | 1 `owner_died_cause` |
| `busy` | 44 | 0 | 45,342 | 11.2% |  |  |
| `secure` | 50 | 0 | 59,221 | 44.4% |  |  |
| `swarm` | 48 | 247 | 1,518 | 0.2% |  |  |
| `bulk` | 30 | 0 | 35,863 | 0.9% |  |  |
| `starve` | 0 | 0 | 493 | 0.0% |  |  |
| `shares` | 9 | 0 | 142 | 0.0% |  |  |
| `slow` | 28 | 0 | 243 | 0.0% | 1 `owner_died_cause` |  |

### The violations at 3889bf4
| Rule | Profile | What was seen | Likely cause |
|---|---|---|---|
| `owner_died_cause` (B2, 2b) | `slow` | The gather `w5_5#5` raised `OwnerDied` for 25 of 50 objects, whose owner was healthy. The owner's node was cut off from 45.33 to 46.97 s, which is `0.47 T`. The error came at 48.13 s, `0.8 T` after the cut began. No host stalled | Plasmid. This is the symptom of [the short cut on a long path](../bugs/transfer-short-cut-on-a-long-path.md), after its fix. The owner's link of 5 Mbit/s was full before and after the cut. No packets were traced. [It is open](../bugs/transfer-short-cut-on-a-slow-full-link.md) |
| `no_hang` (B2, B3) | `mixed` | A drain with a patience of 4 s raised `Timeout` after 23.9 s, against a limit of 20 s. Cuts, kills and resets overlapped throughout | Probably real progress, which the rule does not allow for. This drain and another both ended one patience after a cut had healed. The record does not show a drain's progress, so this is not proved. A heal is itself progress, so a drain that something else still blocks ends one patience after it. Of 29 later drains under cuts alone, one failed, while a cut was still in force |
| `no_hang` (B2, B3) | `resets` | A scatter of 300 objects with three copies took 22.4 s, against a limit of 20 s, and 23 objects got `NodeUnreachable` | Storms of resets lasted for 20 s of that time, and stalls for 20.7 s. The baseline had a like finding |
| `copies_in_time` (3c, 6a), 15 times | `calm` (11), `choked` (4) | With no fault in force, calls that made several copies left the links idle for `1.03 T` to `2.21 T`. All succeeded | The machine: a host stalled for over 83% of each call |

### The noisy findings and notes at 3889bf4
**The noisy finding in `scarce` is a bug: a stream that finds a damaged local copy starts a new timeout.** The owner's node was cut off at 54.07 s, and a bit flipped at 55.15 s in a copy that the stream had read ahead.
The stream then waited until the cut healed, `1.39 T` after it began, although another stream of that worker had `OwnerDied` at 55.70 s. `Stream::State::check_next` gets the object again as a new call.
A script with two nodes repeats this. It streams 12 local copies, of which the eighth is damaged, freezes the owner's node, and takes `T/10` for each object. `OwnerDied` comes `1.60 T` after the freeze, and `0.9 T` after that call of `next` began. The same happens at cf3ea7a. Promise 3a says that verifying adds no time, for each object of a stream too. [It has since been fixed](../bugs/client-stream-damage-started-a-new-timeout.md).

Most of the 116 noisy findings in `resets` are errors for nodes that answered, during storms of resets, with a host stalled for about 90% of the last timeout. The one in `churn` is of the same kind. They were not traced one by one.
In `calm`, a master copy was read again four times. The three that were printed followed stalls of at least 0.39 s, and promise 10b holds only while nodes answer within 0.2 s.
To look for a regression, `resets` and `calm` ran at cf3ea7a and at 3889bf4 side by side, with seed 2830, on the same three cores. **The two versions did not differ in errors,** but each made 36% to 54% more calls than in the pass, so the comparison was less starved than the pass.

| Commit | Profile | Calls | Time stalled | Findings |
|---|---|---|---|---|
| cf3ea7a | `resets` | 65,957 | 71.5% | None |
| 3889bf4 | `resets` | 66,118 | 72.4% | None |
| cf3ea7a | `calm` | 73,223 | 64.6% | None |
| 3889bf4 | `calm` | 71,554 | 67.0% | 2 noisy `timeout_cause[late]`. The first was 0.74 s late, with a stall of 0.75 s |

| Profile | Notes |
|---|---|
| `choked` | 22 `copies_in_time[choke]`, 23 `dataset_call_cause[choke]`, 7 `dataset_in_time[choke]`, 83 `dataset_lasts[choke]`, 10 `gather_in_time[choke]`, 1 `lost_cause[choke]`, 1 `lost_in_time[choke]`, 28 `owner_died_cause[choke]`, 5 `owner_in_time[choke]`, 18 `unreachable_cause[choke]` |
| `resets` | 1 `gather_in_time[sound objects were still arriving]` |
| `busy` | 1 `gather_in_time[sound objects were still arriving]` |

Each kind of note was seen in an earlier pass. The first of each kind was read. Those in `choked` show calls on objects that ended after about `5 T` of breaking connections, and calls on datasets that failed within `1.5 T`. The other two are gathers that raised `ObjectFreed` after `1.17 T` and `1.10 T`.

### The seven later profiles at 3889bf4
**They ended with `PASS`: 88,926 calls showed no violation, noisy finding or note.** They ran once, with seed 2831 and three at a time, beside the reproducers and at loads of 37 to 75.

| Profile | Faults | Calls | Time stalled |
|---|---|---|---|
| `dataset_drains` | 63 | 12,002 | 1.4% |
| `handovers` | 217 | 1,281 | 0.3% |
| `drains` | 57 | 48,296 | 1.4% |
| `cramped` | 22 | 335 | 0.0% |
| `detached` | 32 | 6,940 | 0.1% |
| `masses` | 31 | 840 | 2.5% |
| `forks` | 60 | 19,232 | 0.0% |

As before, the count of faults in `handovers` is too high.

### The reproducers at 3889bf4
All 127 reproducers ran once, five at a time, at the same loads. **126 were sound, 1 showed its bug, and none was unclear.**
In `known_overlapping_faults_make_an_error_late` the errors came after `1.25 T` and `0.90 T`. [That bug is open](../bugs/transfer-holder-named-late.md).

Two of the sound ones prove less than that word says. `transfer_large_gather_hangs_when_its_holder_dies` got its error after `1.3 T`, [which is late](../bugs/transfer-huge-gather-fails-late.md).
`known_short_cut_on_a_long_path_gives_an_error` gave no error in 8 cuts, but `slow` gave one, as above.

## At c1cf56c
**The check ended with `PASS`: 546 faults, 1,784 flipped bits and 764,560 calls showed no violation and no noisy finding.** [Further runs](#further-runs-at-c1cf56c), with other settings and loads, showed three bugs, but no wrong bytes, lost data or crash.
An independent review ran every profile once, with seed 2901, 70 s of traffic and four runs at a time. The pass used the check as it was first written, was not repeated, and does not cover later commits.

**The machine's load was 14 to 73 on 32 cores,** from builds and other tests. Hosts stalled for over 20% of the time in four profiles, so those runs say little about deadlines.

| Profile | Faults | Flipped bits | Calls | Time stalled | Notes |
|---|---|---|---|---|---|
| `flapping` | 46 | 0 | 49,272 | 8.3% |  |
| `crashes` | 57 | 0 | 57,445 | 6.5% |  |
| `partitions` | 29 | 0 | 58,733 | 6.5% |  |
| `calm` | 0 | 0 | 93,660 | 14.4% |  |
| `scarce` | 23 | 1,290 | 58,735 | 16.1% |  |
| `choked` | 15 | 0 | 59,657 | 24.8% | 19 `copies_in_time[choke]`, 28 `dataset_call_cause[choke]`, 1 `dataset_in_time[choke]`, 96 `dataset_lasts[choke]`, 7 `owner_died_cause[choke]`, 1 `owner_in_time[choke]`, 14 `unreachable_cause[choke]` |
| `resets` | 33 | 0 | 93,163 | 31.6% |  |
| `churn` | 51 | 0 | 69,687 | 18.9% |  |
| `datasets` | 45 | 0 | 16,021 | 7.4% |  |
| `busy` | 36 | 0 | 41,809 | 8.1% | 3 `gather_in_time[sound objects were still arriving]` |
| `mixed` | 48 | 232 | 64,781 | 24.3% |  |
| `secure` | 56 | 0 | 61,160 | 34.7% |  |
| `bulk` | 32 | 0 | 38,156 | 1.5% |  |
| `swarm` | 43 | 262 | 1,427 | 0.3% |  |
| `starve` | 0 | 0 | 478 | 0.2% |  |
| `slow` | 24 | 0 | 234 | 0.1% |  |
| `shares` | 8 | 0 | 142 | 0.0% |  |

Each kind of note was seen in an earlier pass, and the first of each kind was read. In `choked`, calls on objects failed after about `5 T` of breaking connections, and calls on datasets within about `T`. In `busy`, a gather raised `ObjectFreed` after `1.11 T`.

### The seven later profiles at c1cf56c
**They ended with `PASS`: 78,384 calls showed no violation, noisy finding or note.** They ran once, with seed 2902 and four at a time, at loads of 38 to 52. As before, the count of faults in `handovers` is too high.

| Profile | Faults | Calls | Time stalled |
|---|---|---|---|
| `cramped` | 19 | 347 | 0.1% |
| `drains` | 62 | 36,391 | 0.8% |
| `handovers` | 246 | 1,291 | 0.2% |
| `dataset_drains` | 63 | 12,719 | 1.3% |
| `detached` | 26 | 6,809 | 0.1% |
| `forks` | 58 | 20,153 | 0.2% |
| `masses` | 18 | 674 | 4.2% |

### The reproducers at c1cf56c
All 127 reproducers ran once, three at a time, at loads of 38 to 73. **126 were sound, 1 showed its bug, and none was unclear.**
In `known_overlapping_faults_make_an_error_late` the errors came after `1.25 T` and `0.90 T`, as [a holder was named late](../bugs/transfer-holder-named-late.md).
`transfer_large_gather_hangs_when_its_holder_dies` counts as sound, but got its error after `1.16 T`, [which is late](../bugs/transfer-huge-gather-fails-late.md).

### Further runs at c1cf56c
These three bugs each repeated with no fault, and not without their trigger.

| Promise | What was seen | Likely cause |
|---|---|---|
| O7 | An owner had used up its `--quota` on all other nodes. A drain of its 20,000 objects, with a patience of 4 s, was still running after 40 s and had moved none | A destination takes an object's bytes before it refuses, and the drain counts the bytes of each new object as progress |
| 3e, 9a | While a node's heap was full for 1 s, a put waited and succeeded, but an `adopt` raised `StoreFull` after 1 ms | An adoption does not wait for heap |
| O4 | While a node was removed by the documented steps, datasets whose only copy was there gave `ObjectLost` until the drain had moved them | The steps take the node out of `--peers` before the drain, and a keeper asks only listed nodes |

The first three rows below used the check in `tests/promises`. Its rules know of neither a quota nor a full heap, so not every finding in the second and third rows is a broken promise.
The last three used separate scripts with their own checkers, for promises that the check leaves out. Those scripts are not in the repository.

| Runs | Seeds | Faults | Calls | Findings |
|---|---|---|---|---|
| `slow`, and `scarce`, `drains`, `bulk` and `churn` with other faults or stores | 2910 to 2921, 2936, 2937 | 472 | 517,962 | 8 notes of `owner_in_time[across faults]` |
| `drains`, `datasets`, `mixed` and `dataset_drains`, with a quota of 6 MiB | 2934, 2935, 2940 to 2942 | 252 | 330,518 | 17 `no_hang` of drains: 16 of up to 191 s led to the first bug, and one of 20.5 s in `dataset_drains` was not traced. 1,836 `full_cause`: all but 45 name the quota, and those of the 45 that were read are datasets' puts that found too few nodes with room |
| `masses`, alone and with more traffic, and `bulk`, with `ulimit -d` at 48 MiB | 2930 to 2933, 2943 | 119 | 89,575 | 38 `full_cause`, which led to the second bug. 302 `push_arrived`, 2 `push_order` and 24 `kept`, none at an object's home, probably since a short heap evicts cache. 5 `no_hang` and 11 `copies_in_time`, probably waits for heap, which were not traced |
| Quotas, unforced drains, cancelled calls, values, ProxyStore, `plasmid run`, `get` and `status` | 1 to 6 | 183 | 81,380 | None in Plasmid. The script had three errors: it left checksums out of a quota, kept views to the end, and allowed a status too little age |
| 69 replacements of a node, with short faults and full spill disks | 1 to 5 | 157 | 53,686 | 22 `ObjectLost`, from the third bug. 43 `StoreFull` in stores that were at least three quarters full, mostly of datasets, which never move |
| Pauses and cuts around an `--orphan-time` of 6 s | 1 to 8 | 86 | 149,592 | None. Objects were lost only after a silence of that length |

## At 7b50c34
**The check ended with `FAIL`: 581 faults, 1,668 flipped bits and 668,686 calls showed 1 violation and 75 noisy findings, but no wrong bytes, lost data or crash.** Of the noisy findings, 24 are a broken promise that stalls do not explain.
An independent review ran every profile once, with seed 2950, 70 s of traffic and six runs at a time. The pass used the check as it was first written, was not repeated, and does not cover later commits.

**The machine's load was 29 to 137 on 32 cores,** from builds, the reproducers and other tests. Hosts stalled for over 30% of the time in ten profiles, so those runs say little about deadlines.

| Profile | Faults | Flipped bits | Calls | Time stalled | Violations | Noisy | Notes |
|---|---|---|---|---|---|---|---|
| `partitions` | 49 | 0 | 42,783 | 34.4% |  |  | 3 `owner_in_time[across faults]` |
| `flapping` | 48 | 0 | 46,309 | 37.4% |  |  | 2 `owner_in_time[across faults]` |
| `crashes` | 37 | 0 | 59,308 | 40.2% |  |  |  |
| `choked` | 15 | 0 | 47,992 | 59.7% |  |  | 28 `copies_in_time[choke]`, 34 `dataset_call_cause[choke]`, 3 `dataset_in_time[choke]`, 97 `dataset_lasts[choke]`, 14 `owner_died_cause[choke]`, 5 `owner_in_time[choke]`, 25 `unreachable_cause[choke]` |
| `resets` | 28 | 0 | 63,312 | 64.8% |  | 3 `owner_died_cause`, 19 `unreachable_cause` | 1 `gather_in_time[sound objects were still arriving]` |
| `calm` | 0 | 0 | 73,798 | 59.3% |  | 24 `path_read_once` |  |
| `datasets` | 54 | 0 | 14,796 | 16.6% |  |  |  |
| `scarce` | 24 | 1,167 | 53,393 | 31.3% |  |  |  |
| `mixed` | 54 | 258 | 59,088 | 31.5% |  |  |  |
| `churn` | 49 | 0 | 66,979 | 47.7% |  | 1 `dataset_call_cause`, 1 `lost_cause[never read again]`, 2 `unreachable_cause` | 1 `gather_in_time[sound objects were still arriving]` |
| `secure` | 48 | 0 | 61,891 | 34.4% | 1 `no_hang` | 1 `dataset_lasts[read later]`, 1 `lost_cause[never read again]`, 1 `lost_in_time[push]`, 14 `owner_died_cause`, 4 `owner_in_time`, 4 `unreachable_cause` | 1 `dataset_lasts[short fault]` |
| `busy` | 49 | 0 | 43,128 | 1.2% |  |  | 1 `gather_in_time[sound objects were still arriving]`, 1 `scatter_in_time` |
| `swarm` | 55 | 243 | 1,421 | 0.0% |  |  |  |
| `slow` | 31 | 0 | 248 | 0.0% |  |  |  |
| `starve` | 0 | 0 | 471 | 0.0% |  |  |  |
| `bulk` | 32 | 0 | 33,627 | 0.6% |  |  |  |
| `shares` | 8 | 0 | 142 | 0.0% |  |  |  |

The notes were not traced one by one.

### The findings at 7b50c34
| Finding | What was seen | Likely cause |
|---|---|---|
| `no_hang` (B2, B3) in `secure` | A drain with a patience of 4 s succeeded after 24.4 s, against a limit of 20 s | From 1 s into the drain, some node was always cut off from the draining node, or dead. The drain ended 0.55 s after the last such cut. Its primaries did not change for the last 11 s. Owners' answers also count as progress, but the record does not show them, so it cannot say whether the drain should have given up (O7). A later reading found no broken promise: patience bounds the time between gains, not the drain. Each gain is a new low in what is left, a batch that an owner has checked for the first time, bytes beyond an object's best, or a clean round that doubles its own time limit. A cut by itself gives none of these, but each heal lets another owner answer |
| 24 noisy `path_read_once` (10b) in `calm` | For 3 s, opens read the master copy again, even where their own node had it and the open took 30 ms | Plasmid: [a master copy in tmpfs is hashed](../bugs/datasets-tmpfs-master-with-a-writer-is-hashed.md) while any page of the machine is pinned. A reproducer made direct reads at about that time |
| 50 noisy findings in `resets`, `churn` and `secure` | Errors for nodes that answered, and late errors. All came during storms of resets, with a host stalled for over 75% of a timeout | Probably the machine: a node that waits for a core cannot finish a handshake and an answer between two resets. The comparison below shows no such error without stalls |
| 1 noisy `owner_in_time` in `secure` | A gather raised `OwnerDied` just over `T` after it began, once the freeze of its own node is taken off | Stalls took 1.53 s of that time |

To look for a regression, `resets` ran at c1cf56c and at 88e65c6 side by side. **Both versions gave false errors only when starved, and only 88e65c6 broke promise 10b.**
In the first four rows, links were encrypted and a changed copy of the check made one storm at a time, with a pause of 20 ms between resets.

| Run | Commit | Calls | Time stalled | Noisy errors and delays | `path_read_once` |
|---|---|---|---|---|---|
| Seed 2952, pauses between calls tripled | c1cf56c | 27,528 | 2.1% | 0 | 0 |
| | 88e65c6 | 28,263 | 2.3% | 0 | 0 |
| Seed 2952, both on the same three cores | c1cf56c | 45,878 | 64.0% | 13 | 0 |
| | 88e65c6 | 46,095 | 62.2% | 25 | 7 violations, 155 noisy |
| Seed 2950, pauses between calls tripled | c1cf56c | 36,219 | 10.7% | 0 | 0 |
| | 88e65c6 | 35,583 | 10.9% | 0 | 40 violations |

A minute later the machine still counted six pins, and a process of the test suite held a buffer of io_uring. Beside that process, 20 of 20 opens read a master copy again at 88e65c6. None did with `/proc/vmstat` hidden, or at c1cf56c.

### The seven later profiles at 88e65c6
**They ended with `PASS`: 78,846 calls showed no violation, noisy finding or note.** They ran once, with seed 2951 and four at a time, at loads of 25 to 68. As before, the count of faults in `handovers` is too high.

| Profile | Faults | Calls | Time stalled |
|---|---|---|---|
| `cramped` | 17 | 349 | 0.0% |
| `handovers` | 234 | 1,334 | 0.2% |
| `drains` | 62 | 37,794 | 0.8% |
| `dataset_drains` | 47 | 11,480 | 1.0% |
| `forks` | 51 | 20,560 | 2.4% |
| `detached` | 27 | 6,629 | 1.2% |
| `masses` | 19 | 700 | 4.6% |

### The reproducers at 7b50c34
All 127 reproducers ran once, four at a time, beside the pass. **126 were sound, 1 showed its bug, and none was unclear.**
In `known_overlapping_faults_make_an_error_late` the errors came after `1.25 T` and `0.90 T`, as [a holder was named late](../bugs/transfer-holder-named-late.md).
`transfer_large_gather_hangs_when_its_holder_dies` counts as sound, but got its error after `1.18 T`, [which is late](../bugs/transfer-huge-gather-fails-late.md).

## At f42e775
**The check ended with `PASS`: 622 faults, 1,743 flipped bits and 792,723 calls showed no violation or noisy finding.** Further runs showed [two broken promises](#the-findings-at-f42e775), but no wrong bytes, lost data or crash.
An independent review ran every profile once, with seed 2960, 70 s of traffic and seven runs at a time. The pass used the check as it was first written, was not repeated, and does not cover later commits.

**The machine's load was 19 to 66 on 32 cores,** partly from other tests. Tests that pin pages were held back, and the kernel counted no pin during the pass.

| Profile | Faults | Flipped bits | Calls | Time stalled | Notes |
|---|---|---|---|---|---|
| `scarce` | 22 | 1,259 | 62,388 | 8.3% |  |
| `crashes` | 49 | 0 | 59,104 | 5.1% |  |
| `partitions` | 46 | 0 | 60,411 | 2.8% |  |
| `flapping` | 48 | 0 | 54,140 | 3.3% | 3 `owner_in_time[across faults]` |
| `choked` | 17 | 0 | 60,007 | 16.0% | 23 `copies_in_time[choke]`, 37 `dataset_call_cause[choke]`, 3 `dataset_in_time[choke]`, 115 `dataset_lasts[choke]`, 3 `gather_in_time[choke]`, 18 `owner_died_cause[choke]`, 5 `owner_in_time[choke]`, 27 `unreachable_cause[choke]` |
| `resets` | 40 | 0 | 103,328 | 16.5% |  |
| `calm` | 0 | 0 | 95,525 | 11.0% |  |
| `datasets` | 56 | 0 | 14,847 | 0.9% |  |
| `swarm` | 60 | 233 | 1,396 | 0.2% |  |
| `busy` | 53 | 0 | 41,653 | 0.4% | 3 `gather_in_time[sound objects were still arriving]` |
| `mixed` | 51 | 251 | 64,679 | 4.6% | 65 `dataset_gone`, 1 `dataset_lasts[short fault]` |
| `churn` | 45 | 0 | 69,432 | 5.8% |  |
| `secure` | 56 | 0 | 70,771 | 4.6% |  |
| `bulk` | 38 | 0 | 34,206 | 0.7% |  |
| `starve` | 0 | 0 | 483 | 0.0% |  |
| `slow` | 37 | 0 | 211 | 0.0% |  |
| `shares` | 4 | 0 | 142 | 0.0% |  |

The notes were not traced, since the record of a run that passes is not kept. `dataset_gone` is a note only where nodes that heard a free have restarted, which the documents except. A second run of `mixed` with the same seed, made to examine those 65 notes, had none of them.

### The seven later profiles at f42e775
**They ended with `FAIL`: 84,715 calls showed 1 violation, and no noisy finding or note.** They ran once, with seed 2961 and three at a time, at loads of 17 to 29. As before, the count of faults in `handovers` is too high.

| Profile | Faults | Calls | Time stalled | Violations |
|---|---|---|---|---|
| `handovers` | 233 | 1,306 | 0.0% | 1 `back_to_zero[files]` |
| `dataset_drains` | 45 | 12,286 | 0.1% |  |
| `drains` | 51 | 41,488 | 0.1% |  |
| `cramped` | 21 | 357 | 0.1% |  |
| `detached` | 20 | 7,192 | 0.1% |  |
| `masses` | 22 | 743 | 2.1% |  |
| `forks` | 65 | 21,343 | 0.1% |  |

### The findings at f42e775
| Finding | What was seen | Likely cause |
|---|---|---|
| `back_to_zero[files]` (4c, 9h) in `handovers` | After 17 kills of nodes, `/dev/shm/.plasmid-7tvDn5` outlived every node | Plasmid: a node makes its directory of datasets under such a name, and renames it once it is locked. A kill between the two leaves an empty directory that no sweep looks for. Kills aimed at that moment left one in 40 of 40 tries, and kills after the put in 0 of 190 |
| 9 `path_read_once` (10b) in the second run of `mixed`, which had 51 faults, 65,922 calls and 4 notes of `owner_in_time[across faults]` | For 0.8 s near the start, opens read the master copy again | Plasmid: [a master copy in tmpfs is hashed](../bugs/datasets-tmpfs-master-with-a-writer-is-hashed.md) while any page of the machine is pinned. The kernel counted pins in those seconds, while a reproducer made direct reads, and none in the rest of the run |

### The reproducers at f42e775
All 127 reproducers ran once, six at a time, beside the later profiles. **126 were sound, 1 showed its bug, and none was unclear.**
In `known_overlapping_faults_make_an_error_late` the errors came after `1.20 T` and `0.90 T`, as [a holder was named late](../bugs/transfer-holder-named-late.md).
`transfer_large_gather_hangs_when_its_holder_dies` counts as sound, but got its error after `1.16 T`, [which is late](../bugs/transfer-huge-gather-fails-late.md).

## The check in the repository
The baseline ran before the check was split and formatted for `tests/promises`. Given the records of all 17 runs, the two versions print the same findings, notes and counts, byte for byte.

At dac01c7, an independent review compared the two versions function by function. **No rule or limit has become looser,** and the profiles' settings and the promises are the same. Three things differ in behaviour:

- **`right_bytes` is stricter.** It excuses damage to a node's own copy only if the bit flipped during the read.
- **No read passed `verify=False`.** Such reads came back with the later profiles. Earlier damage to the node's own copy excuses them alone.
- **The links are sampled before the workers start.** That removes the false finding in the baseline's `busy`, and changes no limit.

On the 17 records of seed 2702, the versions agree but for two reads in `swarm`, which the stricter `right_bytes` refuses. Each passed `verify=False`, and returned a local copy in which the check had flipped a bit 0.1 s before. That is the documented opt-out.

## The standard pass at 9ae264f7
An independent tester ran it once with seed 2970, on a machine where nothing pinned pages. It passed: 17 runs, 626 faults, 1,794 flipped bits and 805,072 calls, with no violation and nothing noisy.
The notes were 195 `[choke]`, 3 `gather_in_time`, and one each of `owner_in_time[across faults]`, `dataset_lasts[short fault]` and `failed_put_leaves_nothing[dataset]`.

## The standard pass at 0709ec32
It ran once with seed 2980 on an idle machine, and **failed**: 17 runs, 581 faults, 1,839 flipped bits and 798,256 calls, with [one violation of `push_shares`](../bugs/pushes-half-a-share-after-a-one-way-cut.md).

## The passes at 50a0056
An independent tester ran each once, at loads of 13 to 84.

| Runs | Seeds | Faults | Calls | Result |
|---|---|---|---|---|
| The standard pass | 3001 | 579 | 809,653 | **failed**: [a damaged scatter blamed its caller](../bugs/pushes-damaged-scatter-blamed-its-caller.md) |
| The seven added profiles | 3002 | 449 | 84,554 | passed |
| `shares` and `slow` | 3010 to 3012 | 132 | 1,194 | passed |
| 60 runs of the tester's own 23 profiles, three of them unfinished | 3003 to 3008 | 3,515 | 1,252,591 | 61 violations |

Those profiles added `asyncio`, cancels, values, ProxyStore and the commands, and as faults SIGTERM, removal from `--peers` and a full spill disk. None showed lost data or wrong bytes.

| Violations | Cause |
|---|---|
| 1 `error_type[scatter]` | The same bug |
| 2 `copies_made` | [A brief refusal hid a holder](../bugs/owners-brief-refusal-hid-a-holder.md) |
| 43 `error_type[dataset_put]` | The profile asked for three copies on two nodes, so the error was right |
| 10 `path_read_once` | Probably [pinned pages](../bugs/datasets-tmpfs-master-with-a-writer-is-hashed.md), which were not sampled |
| 4 `no_hang` | Drains of 22 to 26 s that kept progressing, while up to five of six nodes drained |
| 1 `no_crash` | A worker got SIGHUP as the shell that had started the run ended. The sender was not identified |

Seed 3004 also had 187 noisy findings, with hosts stalled for up to 52% of the time. Most notes were not traced.

## The standard pass and the reproducers at 2d756c7
An independent tester ran the pass once with seed 3050, and it **failed**: 533 faults and 446,734 calls, with 369 violations and 1,081 noisy findings.
The machine was starved, at loads of up to 140, and in twelve profiles the hosts stalled for 39 to 71% of the time. No rule on bytes, crashes, budgets or leftovers was broken.

| Violations | Cause |
|---|---|
| 32 `dataset_repaired`, 13 `dataset_lasts` | [A listing left out a paused node](../bugs/datasets-listing-left-out-a-paused-node.md) |
| 297 `copies_in_time` | Taken for starvation: on one core, `calm` had 145 with this code and 130 at 50a0056. 55 were not traced, and one of those had only 0.47 s of stalls |
| 26 `no_hang` | Each call ended within 45 s, with a host stalled for over 90% of that |
| 1 `path_read_once` | Probably pinned pages |

Of the 127 reproducers, 126 were sound. `known_overlapping_faults_make_an_error_late` showed its bug, at `1.25 T`.

## The passes and the reproducers at b991199
An independent tester ran each once, at loads of 20 to 53. None showed lost data, wrong bytes, a crash, a broken budget or a leftover.

| Runs | Seeds | Faults | Calls | Result |
|---|---|---|---|---|
| The standard pass | 3201 | 624 | 806,512 | **failed**: 701 `path_read_once` |
| The seven added profiles | 3203 | 487 | 90,201 | **failed**: 409 `path_read_once` |
| 54 runs of the tester's own profiles, one of them unfinished | 3202, 3204 to 3208 | 2,776 | 3,450,031 | 1,738 `path_read_once`, and 102 other violations |

The standard pass's notes were 188 `[choke]`, 3 `owner_in_time[across faults]` and one `dataset_lasts[short fault]`.
The tester's profiles added short-lived owners, chains of adoptions, cancelled pushes, abandoned streams, quotas and spill limits. As faults they added lost routes, rejects, silenced connections, slowed links, power loss, few descriptors and truncated spill files.
The kernel had no netem, so no packet was delayed or reordered.

| Violations | Cause |
|---|---|
| 2,848 `path_read_once` | [Pinned pages](../bugs/datasets-tmpfs-master-with-a-writer-is-hashed.md), which other tests held for 80% of the sampled time. They were not sampled in the standard pass. No run with its master copy on a disk had this violation |
| 18 `no_hang`, of scatters | Their destination was full, and [each renewed the others' waits](../bugs/pushes-scatters-to-a-full-node-renewed-each-other.md) |
| 3 `no_hang`, of drains | They took 28 to 34 s, and kept moving primaries as quota was freed |
| 1 `no_hang`, of a drain | It moved no primary for 10 s amid cuts and kills, with a patience of 4 s, and then succeeded. That was not reproduced. Repairs of objects that it had cached probably counted as its progress |
| 58 false or late errors | A storm of resets overlapped a link that was slowed to 10 or 30 Mbit/s, with a queue of 8 MiB. In a repeat, a plain TCP client could not finish two exchanges for `1.9 T` either, so 56 are allowed. [Two were late](../bugs/transfer-frozen-owner-behind-a-cut-dial.md) |
| 7 false errors | One node's connections were silenced, and a long cut began `0.52 T` later. [Such connections were replaced too late](../bugs/transfer-forgotten-connection-and-a-short-cut.md) |
| 1 `lost_in_time[push]` | The error came after `2.17 T`, while the push's sound object was still arriving, which is allowed |
| 5 `full_cause`, 4 `unreachable_cause`, 4 `error_type[scatter]` | The promises allow these errors: a full reader, too few nodes for three copies, and a truncated spill file |
| 1 `right_bytes` | The tester's own rule was wrong: the get passed `verify=False` after a bit had flipped on its node |

In the unfinished run, four drains had filled a node with primaries, and each of the audit's reads there waited for `--full-timeout`.

Of the 127 reproducers, 126 were sound. `known_overlapping_faults_make_an_error_late` showed its bug, at `1.25 T`.

## Three standard passes at a360f78
Another independent tester ran each once, on a machine that was nearly idle and where no test pinned pages. **All three passed,** with 17 runs each. The notes were not traced.

| Seed | Faults | Flipped bits | Calls | Notes |
|---|---|---|---|---|
| 3301 | 610 | 1,898 | 851,863 | 192 `[choke]`, 4 `owner_in_time[across faults]` |
| 3302 | 592 | 1,829 | 816,657 | 180 `[choke]`, 9 `owner_in_time[across faults]`, 2 `gather_in_time`, 1 `failed_put_leaves_nothing[dataset]` |
| 3303 | 599 | 1,811 | 786,505 | 202 `[choke]`, 12 `owner_in_time[across faults]`, 2 `gather_in_time` |

Of the 127 reproducers, 126 were sound at that commit. `known_overlapping_faults_make_an_error_late` showed its bug.

## The passes at df9ec2a
Another independent tester ran them, at loads of 10 to 83. None showed lost data, wrong bytes, a crash, a broken budget or a leftover.
The standard pass first ended with status 2, because other work had filled the disk. Five profiles had passed by then, and the other twelve were run again with the same seed. No run that had a verdict was repeated.

| Runs | Seeds | Faults | Calls | Result |
|---|---|---|---|---|
| The standard pass | 4001 | 607 | 794,993 | passed |
| The seven added profiles | 4005 | 453 | 85,569 | passed |
| 58 runs of the tester's own profiles, one of them unfinished | 4002 to 4004, 4006 to 4008 | 2,718 | 2,555,458 | **failed**: 1,390 violations |

This time the standard pass's 247 notes were read.

| Notes | What the record shows |
|---|---|
| 13 `owner_in_time[across faults]` | The path was open for 40 to 90 ms between two cuts. Counted from that gap, each error is in time |
| 1 `gather_in_time` | A sound object was still arriving |
| 233 `[choke]` | The path dropped large packets. Calls on objects failed after about `5 T`, and those on datasets after `0.7 T`. Three on the choked node failed sooner, after 0.4 to `2.3 T`, which is not explained |

The tester's profiles added delay, reordering and duplicates through a cable in user space, removal from `--peers` and full spill disks. As requests they added `asyncio`, tiny timeouts, `plasmid run`, `close()` under calls and `overview()`.

| Violations | Cause |
|---|---|
| 19 `overview[down]` | [One broken connection showed a node as down](../bugs/node-one-reset-showed-a-node-down.md) |
| 3 `node_in_time` | [`asyncio` waits with short timeouts missed a silent node](../bugs/client-asyncio-polling-missed-a-silent-node.md) |
| Incomplete listings in 6 runs, by a further checker, and not in the total | In 4 runs, [a second reset in one beat was dropped](../bugs/datasets-two-resets-hid-a-node-from-a-listing.md). One run had forgotten connections, and one a stalled link |
| 1 `dataset_lasts` | A false `ObjectLost` with 2% loss and round trips of up to `0.1 T`. Not repeated, and not traced |
| 1 `unreachable_cause`, 2 `dataset_call_cause` | Several faults overlapped. Not repeated, and not traced |
| 2 `no_hang` | Drains under `--quota` raised `Timeout` after 24 and 28 s, with a patience of 4 s, on a starved machine. Not traced |
| 1,303 of several rules | Each overlapped resets that came faster than a handshake on a delayed path, which amounts to a cut. They were not traced singly |
| 44 `copies_in_time` | A host was stalled for over 90% of each call |
| 9 `error_type[scatter]`, 2 `full_cause` | The promises allow these: a truncated spill file, and a reader that was full of primaries |
| 2 `copies_repaired`, 1 `dataset_in_time`, 1 `owner_in_time` | The tester's own harness or rule was wrong |

## The final code
Another independent tester ran each once at 943977c4, after the last change to the source, at loads of 17 to 50. None showed lost data, wrong bytes, a crash or a hang.

| Runs | Seed | Faults | Calls | Notes | Result |
|---|---|---|---|---|---|
| The standard pass | 4101 | 601 | 808,236 | 237 | passed |
| The standard pass | 4102 | 558 | 818,827 | 206 | passed |
| The standard pass | 4103 | 628 | 812,691 | 227 | **failed**: 1 `owner_died_cause` |
| The seven added profiles | 4104 | 508 | 82,699 | 0 | passed |

The violation was in `slow`: a gather raised `OwnerDied` for a healthy owner, `0.79 T` after the start of a cut of `0.47 T`. Its trigger and times are those of [a known issue](../bugs/transfer-short-cut-on-a-slow-full-link.md).
The notes were 626 `[choke]`, 38 `owner_in_time[across faults]` and 6 `gather_in_time`. They were counted, and not traced.

Of the 127 reproducers, 126 were sound, as at 08af2aaa. `known_overlapping_faults_make_an_error_late` showed its bug, at `1.25 T`.
