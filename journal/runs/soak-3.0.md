# A sample of the long runs, for version 3.0

2027-01-10. An independent tester (a model) ran these on six cores of a machine whose load was 30 to 120. **`make soak` has still never run whole on this version, and it would fail:** a few seeds in 10,000 do.
All of this table ran before the last changes to the product.

| Part | `make soak` has | This sample | Commit | Result |
|---|---|---|---|---|
| Simulator | 100,000 seeds, with their share of the other kinds | Seeds 5,000 to 29,999, which make 58,365 | 773a9b69 | **4 failed, one with a crash** |
| Planted bugs | 112 | 36 at random. All 112 still apply | 065042a0 | 34 were caught, **one was not,** and one was not decided |
| Fuzzers | 10 million inputs for each of 12 | 100,000 each | 065042a0 | All passed |
| Fault test | 36 rounds | 8, with 549 faults | 773a9b69 | 5 passed, and 3 were spoiled from outside |
| With `--scarce` | 18 | 4, with 283 faults | 773a9b69 | 3 passed, and one met a wrong rule |
| With `--bad-disks` | 12 | 4, with 279 faults | 773a9b69 | The same |
| Promise check | 41 profiles | All, several times | | [Its own page](promise-check-3.0.md) |
| Tests marked `soak` | 52 | 33 were started, and 30 ended within the eight minutes that they were given | bb362dcf | 28 passed. Of two that are expected to fail, one did |
| Whole runs under sanitizers | | None | | |

The marked tests that were left out are those of etcd, of the wheel, and of the seeds that are known to fail.

## The seeds that failed
| Seed | Kind | What happened |
|---|---|---|
| 6000000715 | `scarce-heap` | **A node crashed.** [A read settled twice](../bugs/transfer-read-settled-twice.md), so its gather answered while two objects had neither a copy nor an error. Fixed in 66e58318. We first suspected the code that fails lost objects ahead of their slice. A line printed for each settled read showed the two repeats |
| 9000001150 | `busy` | A scatter raised `NodeUnreachable` for a home that had been silent for a second, with 18 nodes on one core that was slowed tenfold. It looks like [a starved node](../bugs/transfer-starved-node-is-taken-for-dead.md) |
| 19000001685 | `detached` | A put on a draining node, in a cluster of two, raised 0.2 ms after the last faults had healed. Not traced |
| 22000002046 | `job-ambush` | A scatter passed over a node whose link had just been slowed to 300 KB/s. The manual allows that for a stalled node, so the checker may be at fault. Not traced |

## More seeds, on the final code
At d3eccc58, seeds 30,000 to 54,999 with their share of the other kinds: 58,370 passed, 4 failed, and one of those with 1,000 nodes had not ended after five minutes. None of the four is traced to its end.

| Seed | Kind | What happened |
|---|---|---|
| 17000003232 | `jobs` | Two pushed objects appeared out of order (5a). The destination had just mended the second for a key, so that one may rightly be early |
| 17000004055, 17000004443 | `jobs` | A scatter passed over a node with no cause that the checker knows. In the first, the caller's own link had been slowed |
| 9000003307 | `busy` | `OwnerDied` for an owner on a slow core that was slowed fifteenfold more |

## The planted bugs
- **`release-frees-what-a-key-names` failed none of its 1,000 seeds,** so `tools/plant_bugs.py` would fail. The simulator needs an ambush for it.
- `rack-is-not-awaited` had not failed three seeds when it was stopped, after 19 minutes of CPU time.
- The sample left out the tool's runs with nothing planted, which take longer than all the rest. So a plant counted as caught at three failures, with no allowance for seeds that fail anyway.

## The fault test
- In three rounds that ran side by side, a worker died of SIGHUP. They were the only three workers that were frozen at one instant, about when the shell that had started the test ended. So the signal came from outside those rounds, and those of their 86 violations that we read all follow from it.
- Two rounds found a primary on a drained node. A detached scatter had named a dead node, and fell back on the caller's own, which was drained. That node had passed the objects on, as `locations` showed in the one that we followed. The checker now allows this, and would still report the loss of such an object when the node stops. `ref.home` names the drained node in that case.
