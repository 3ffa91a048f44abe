# The promise check for version 1.1

**At 28e99c7, before the fixes of version 1.1, 566 faults and 638,160 calls showed 19 violations, and no wrong bytes, lost data or crash.**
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
| `copies_in_time` | `busy` | Before any fault, a worker's first scatter with two copies left the links idle for `1.02 T`, against a limit of `T`. Stalls took 0.14 s | None without a fault. The cause is unknown |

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

## The check in the repository
The baseline ran before the check was split and formatted for `tests/promises`. Given the records of all 17 runs, the two versions print the same findings, notes and counts, byte for byte.
