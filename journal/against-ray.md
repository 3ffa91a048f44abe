# Running the main job on Ray

[Benchmarks](../docs/benchmarks.md#against-ray) says how it is done. Each choice was meant to leave Ray no excuse. Only the second was measured.

| Question | Chosen | Rejected |
|---|---|---|
| What is a worker? | A driver on each node, running the same roles | Actors, which would put Ray's scheduler and calls on the clock |
| What is an argument? | `bytes`: 775 and 862 µs of CPU time for a put of 37 KB, on a busy machine, and 59 and 66 for a get | A numpy array: 869 and 1,037, and 41 and 47 |
| Where do arguments go? | They stay on their producers | An actor on each node that puts them again: a second copy and a call for each |
| Which wire limit? | The job's, which allows for two hops | One for a single hop, which would raise Ray's ratio |
| Where is the head? | On an uncapped host of its own | On the driver's node, behind the queue of the broadcast |

**Leaving nothing behind.** We first tied each `ray start --block` to the benchmark with `setpriv --pdeathsig`, and trusted Ray to take the
rest down. Twenty seconds after a `kill -9`, two agents of every node were still there. A shell beside each node now kills its process
group when a pipe closes, and all are gone in half a second.

## Every run of `rack`
Commit 23ee675 and Ray 2.61.0, on one virtual machine with 32 AMD EPYC cores. There was no time for three of each.

    sudo .venv/bin/plasmid bench job --profile rack --runs 1 --against ray --seed 1
    sudo .venv/bin/plasmid bench job --profile rack --runs 1 --against ray --seed 2 --mode cold

| Run | Seconds | Over limit | CPU s | Index held, s | Scatters done, s | Peak GB | Largest private memory of a node's process at the end, MB |
|---|---|---|---|---|---|---|---|
| seed 1, cold, Plasmid | 3.84 | 1.47 | 67 | 3.84 | 1.75 | 58 | 3 |
| seed 1, cold, Ray | 52.41 | 20.00 | 853 | 33.27 | 49.10 | 80 | 870 |
| seed 1, warm, Plasmid | 1.17 | 1.22 | 9 | | 1.15 | 58 | 3 |
| seed 1, warm, Ray | 21.56 | 22.57 | 261 | | 19.74 | 71 | 787 |
| seed 2, cold, Plasmid | 3.05 | 1.16 | 50 | 3.05 | 1.32 | 58 | 3 |
| seed 2, cold, Ray | 36.64 | 13.98 | 599 | 36.64 | 26.96 | 81 | 791 |

During the first command the machine waited 255 s for its host's CPUs, summed over the cores, and during the second 2 s.
Ray's stores are a tenth larger than what they hold, and Plasmid's 3%, which is part of the difference in peak memory.
