# The long runs for version 1.1

**`make soak` does not pass.** Its fault test showed two open bugs, and one test of CPU time failed under TSan. No stage showed lost data, wrong bytes, a crash or a sanitizer's report.
The stages ran side by side on 2027-01-06, on 32 shared cores with a load of 10 to 65. Unless the table names another commit, they ran at 943977c4, which has the last change to the source.

| Stage | Result | Minutes |
|---|---|---|
| The simulator, at d3c29227 | [11 of a million seeds fail](simulator.md), none of them among the first 100,000 | 27 |
| Planted bugs, at 24ecd65a | 76 of 76 caught | 27 |
| The fuzzers | No failure. **Cut short** from 10 million inputs each, to 1 million for `core`, 400,000 for `datasets` and 2 million for the others | 18 |
| [The promise check](promise-check-1.1.md#the-final-code) | One violation in 58 runs | 19 |
| ASan and UBSan | 1,745 passed | 9 |
| TSan | 1,744 passed, and 1 **failed** | 8 |
| The Python module under ASan | 142 passed | 1 |
| `make soak-install` | 9 passed | 9 |
| `make test` on two shared cores, at df9ec2a4 | passed | 68 |

The failure under TSan was `test_idle_streams_of_local_objects_cost_their_node_little`. It compares the node's CPU time in two cases, and the node used a whole core in both. The test was neither changed nor run again.

## Faults
Each command is `plasmid bench faults`, with `--timeout` at 2 s.

| Options | Faults | Calls | Hosts stalled | Violations |
|---|---|---|---|---|
| `--rounds 36` | 2,501 | 2,466,743 | 4% | [A late error](../bugs/transfer-holder-freezes-as-it-restarts.md) at seed 3, and [a false `OwnerDied`](../bugs/pushes-owner-is-told-that-it-has-died.md) at seed 12 |
| `--rounds 18 --scarce` | 1,259 | 960,501 | 25% | The same late error at seed 15, and five calls that "hung" at seeds 7 and 8 |
| `--rounds 12 --bad-disks` | 821 | 642,164 | 24% | None, but the stalls may have excused late errors |
| `--seed 5 --rounds 6 --scarce` | 413 | 372,479 | 0% | The same late error at seed 8 |

The five calls ended after 21 to 31 s, with the right bytes or a justified error. Their hosts waited for a core for about half of that time, since too many rounds had been started at once.
The last row repeated those seeds on an idle machine, to tell starvation from a bug. Its longest call took 6.3 s. That points to starvation, and does not prove it.
