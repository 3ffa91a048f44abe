# The reproducers, the guest and the Pythons for version 2.0

An independent review ran these once, on three cores, at cbbe4d64 with the changes of b0501750. The reproducers are kept outside the project.

| Run | Result |
|---|---|
| `make guest` | 48 passed |
| `make pythons` | 309 passed on 3.11, and 312 on each of 3.12 to 3.14. PyTorch's tests were skipped |
| The 15 scripts for wrong answers, losses and leaks | 9 sound as they are, 3 more in the guest, and the one for scopes on 3.12 and 3.14. Two are below |
| The 125 scripts for earlier bugs | 108 sound, 3 showed a fault, and 14 failed in their set-up |

| Scripts | Why not sound | What was done, or the equivalent |
|---|---|---|
| Snakemake's results | It names the deleted plugin | With plain paths under `plasmid run`, 0 of 21 cases are wrong. `test_snakemake.py` |
| A repair evicts last copies | It assumes where a second copy goes | Given the real holder, 0 of 20 are lost. `test_last_copies.py` |
| 4 earlier ones of Snakemake | The deleted plugin | `test_snakemake.py` |
| 5 of datasets, one showing a fault | They reach the node's copy through `.path` | Sound with the copy's own path |
| A blocked log, showing a fault | SIGTERM now waits for workers | Sound once its worker closes |
| A cancelled drain | A detached object no longer ends with its node | Sound with a worker's object |
| A broadcast from a silent source, showing a fault; a get after restarts; a repair under a partial cut | Not traced. They ran three at a time beside the guest, and the last assumes where a second copy goes | Each was sound when run alone. The first had left 40 of 40 readers waiting after `5 T` |
| A repair past full nodes | It assumes where a second copy goes | `Refusals.ARepairGetsPastAnyNumberOfFullNodes` |
| 2 of puts beside a view | Those puts now fit | `Waits.*` and `WaitsForHoles.*` |

Some entries in `bugs/` name tests that later designs replaced or deleted, such as those of [the heap's slack](../bugs/store-heap-took-a-datasets-memory.md).
