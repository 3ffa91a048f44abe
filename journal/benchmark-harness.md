# Speed is the main job's time over its wire limit, with every byte checked outside the store

2027-01-04, revisited on 2027-01-05. **Stands.**

## The problem
We need one number that says how far the store is from perfect, on a load like the lab's. The harness shares 32 cores with up to 1,000 nodes, so whatever it wastes is charged to the store, and each of its choices could bend a figure.

## The options
### Gather as refs arrive, or once
A task can call `get_many` on whatever refs have come (`--gather eager`), or wait for all of them (`--gather once`). These are two interleaved runs of each, without the index. The machine was also compiling and fuzzing, so only large differences mean anything.

| Profile | Seconds, eager | Seconds, once | Nodes' CPU s, eager | Nodes' CPU s, once |
|---|---|---|---|---|
| `rack` | 1.80, 1.50 | 1.89, 1.72 | 7.4, 6.2 | 5.9, 6.5 |
| `wide` | 4.42, 8.16 | 7.04, 8.23 | 57, 63 | 60, 66 |
| `swarm` | 6.17, 3.85 | 3.26, 7.04 | 65, 54 | 59, 58 |
| `crumbs` (not alternating) | 11.6, 26.8 | 12.7, 9.2 | 285, 363 | 220, 215 |

Eager wins on `rack`, because gathers overlap the later scatters. On `crumbs`, where the cores are the limit, its smaller batches cost the nodes at least 30% more CPU time.

### Other choices, by reasoning
| Question | Chosen | Rejected |
|---|---|---|
| How are the bytes checked? | They come from a PCG64 stream with a new key in each run. A task generates them again at 2.3 GB/s a core, so the 50 GB of `wide` took 1.2 s | The store's own checksum, or a digest or a copy that has to reach the task |
| How is the network built? | Once for all runs, as a bridge with static neighbours and no saved TCP metrics. Its namespaces have no names, so `kill -9` leaves nothing | Afresh for each run: a million neighbour entries take 10 s for 1,000 hosts |
| When does a fault strike? | By the clock, at a third of the index's time on one link | By the store's progress, which needs a call that another build may lack, or the switch's counters, which real machines lack |
| Does the victim hold arguments? | No, nor does it make or read any, in the clean run either. `gather --pattern arguments` measures the loss of a holder | The job as defined. Its arguments have one copy, so freezing any node would measure only the timeout |
| What is bare TCP? | `--against tcp` moves the job's own bytes from shared memory into committed pages | iperf3, which sends one small buffer that stays in cache |

With 8 nodes at 40 Gbit/s on a busy machine, bare TCP took 1.22 times the [wire limit](README.md#terms) (worst of three: 1.28), where c6586bb took 2.06 (2.27). Open MPI needs an idle machine, because its ranks poll: beside other builds, its pipeline once took 12.4 times the limit.

### A fair run of Ray
Each choice was meant to leave Ray no excuse. Only the second was measured.

| Question | Chosen | Rejected |
|---|---|---|
| What is a worker? | A driver on each node, running the same roles | Actors, which would put Ray's scheduler and calls on the clock |
| What is an argument? | `bytes`: 775 and 862 µs of CPU time for a put of 37 KB, on a busy machine, and 59 and 66 for a get | A numpy array: 869 and 1,037, and 41 and 47 |
| Where do arguments go? | They stay on their producers | An actor on each node that puts them again: a second copy and a call for each |
| Which wire limit? | The job's, which allows for two hops | One for a single hop, which would raise Ray's ratio |
| Where is the head? | On an uncapped host of its own | On the driver's node, behind the queue of the broadcast |

## The decision
Eager gathers are the default, since the profiles with a wire limit favour them. The option stays, because users will do both.

The baseline is **8195d46**, the first commit on which all five profiles complete. Commits are compared in interleaved runs on an idle machine. [The baseline's runs](runs/baseline.md) and [those of 2027-01-05](runs/2027-01-05.md) list every one.

These were all the runs of `rack` against Ray 2.61.0, at 23ee675 on a 32-core EPYC virtual machine. There was no time for three of each.

    sudo .venv/bin/plasmid bench job --profile rack --runs 1 --against ray --seed 1
    sudo .venv/bin/plasmid bench job --profile rack --runs 1 --against ray --seed 2 --mode cold

| Run | Seconds | Time / wire limit | CPU s | Index held, s | Scatters done, s | Peak GB | Largest private memory of a node's process at the end, MB |
|---|---|---|---|---|---|---|---|
| seed 1, cold, Plasmid | 3.84 | 1.47 | 67 | 3.84 | 1.75 | 58 | 3 |
| seed 1, cold, Ray | 52.41 | 20.00 | 853 | 33.27 | 49.10 | 80 | 870 |
| seed 1, warm, Plasmid | 1.17 | 1.22 | 9 | | 1.15 | 58 | 3 |
| seed 1, warm, Ray | 21.56 | 22.57 | 261 | | 19.74 | 71 | 787 |
| seed 2, cold, Plasmid | 3.05 | 1.16 | 50 | 3.05 | 1.32 | 58 | 3 |
| seed 2, cold, Ray | 36.64 | 13.98 | 599 | 36.64 | 26.96 | 81 | 791 |

CPU steal time, summed over the cores, was 255 s during the first command and 2 s during the second. Ray's stores are a tenth larger than what they hold, and Plasmid's 3%, which explains part of the difference in peak memory.

## Wrong guesses
- **That a swarm holds every block once the source has sent the object's size, plus headers.** With the source killed or frozen at 1.03 times the size, all 500 receivers got `ObjectLost`. A clean run sends 1.10 to 1.16 times the size,
  so some blocks probably leave twice before the last leaves once. `--at whole` instead waits for the first complete receiver, which is later than needed but certain.
- **That Ray would stop its own processes.** We tied each `ray start --block` to the benchmark with `setpriv --pdeathsig`. Twenty seconds after a `kill -9`, two agents of every node were still there.
  A shell beside each node now kills its process group when a pipe closes, and all are gone in half a second.
