# A Dask result enters the store only when plain Dask would serialize it

2027-01-04, revisited on 2027-01-05. **Stands.** The first design stored every large result at once.

## The problem
We told users that their programs do not change, and some silently gave other answers. The first worker serialized each large result as its task
returned, and let go of the loaded value after a second of idleness. Plain Dask keeps the task's own object until another process needs it. A review found:

| Program | On the first worker |
|---|---|
| A task changes its input in place, or writes to a `np.memmap` | The change was lost after 2 s |
| A result has an extra attribute or a hard mask, or two arrays share memory | Lost, although the result never left its worker |
| `da.broadcast_to(...).persist()` | 2,468 MiB instead of 178 |
| 2 GiB persisted on four workers limited to 768 MiB | `KilledWorker`: the worker spilled by private memory, and the nanny killed by resident size |
| A chain of `a + 1`; of `a += 1`; a bag queried after a pause; spilling | 2, 14 to 19, 20 and 6 times slower than plain Dask |

Our tests had compared a few friendly programs with a local run. None had compared the two kinds of worker.

## The options
Figures are from `plasmid bench dask` at 10 Gbit/s, with the two sides interleaved, on 32 cores whose load average was 15 to 60.

**When to serialize.** Serializing at once (c6586bb) gave the table above. Patching its cases would have needed a list of every type that pickling changes.
Serializing on the first request from another worker removes them all, and moves the put onto the first reader's clock.

**Which serializer.** Our own pickler differs from Dask's serializers in both directions: Dask keeps a broadcast array small and drops a hard mask. The *snapshot*, which is the result's serialized copy in the store, now
holds exactly the frames that Dask would have sent, so a replica is the same on either kind of worker, custom serializers included.

**Who holds a replica.** The first design kept refs and loaded values on demand, so that the store could spill them. That needed a sweeper, a loader and a way to tell
the scheduler that a dead node had lost results. Now Dask holds an ordinary value over a copy-on-write mapping. The mapping pins its pages and outlives the node, so nothing can be lost.

**Where to spill.** A worker can spill to Dask's disk, or first to the store, which gets the same frames and holds them through an untouched mapping.

| 2 GiB on four workers limited to 768 MiB, median of 5 (worst) | Dask's disk | The store first |
|---|---|---|
| Three reductions | 2.30 s (2.54) | 1.38 s (1.52) |
| Three passes of `a += 1`, which copy every page on write | 3.27 s (3.60) | 3.07 s (3.39) |

**How to count shared pages.** The worker counts resident size as plain Dask does, because it may run under Dask's own nanny. In a throwaway script, a rechunk of 1.5 GB
under 768 MiB peaked at 731 to 877 MiB on plain workers and 739 to 872 on ours, in 12 runs each. Dask kills at 730, so that program survives only when the nanny's samples miss its peaks.

| The rechunk of 1.5 GB | Plain workers | Ours, killed by resident size | Ours, killed by private memory |
|---|---|---|---|
| Runs that ended in `KilledWorker` | 0 of 18 | 2 of 10 | 0 of 8 |
| Workers restarted in 8 runs | 15, and 13 | 16 | 0 |
| The same under 1 GiB | 0, and 0 | 1 | 0 |

So `plasmid.dask.Nanny` leaves shared pages out. With `dask worker --worker-class`, the middle column applies.

## The decision
Serialize on first request, with Dask's serializers; hand Dask ordinary values; spill to at most half of the store.

| Seconds, median (worst) | Plain Dask | With Plasmid |
|---|---|---|
| 3 GB to 15 nodes, including the put: three single runs | 32.6, 32.1, 34.8 | 4.52, 2.86, 3.26 |
| A chain of `a + 1`, 7 runs | 0.83 (0.94) | 0.76 (0.89) |
| A chain of `a += 1` | 0.44 (0.47) | 0.44 (0.53) |
| A bag, queried after a pause | 0.23 (0.29) | 0.22 (0.29) |
| Reductions of a persisted array | 0.43 (0.47) | 0.44 (0.53) |
| A stencil | 0.56 (0.64) | 0.57 (0.76) |
| `x + x.T` | 0.32 (0.39) | 0.25 (0.29) |
| A rechunk from rows to columns | 1.02 (2.15) | 0.75 (0.82) |

The broadcast was 7.2, 11.3 and 10.7 times faster. The first run came before large puts used several threads, and at a load average of 62; the others ran at 30 to 40.

What it costs:
- A result that has been sent exists twice on its maker's machine: the original and the snapshot.
- A worker that fetches a result late does not see in-place changes made since the first request. Serializing again for each reader would end the swarm.
- Replicas and spilled results are pinned, so the node can neither spill nor compact them. A worker therefore waits only 3 s for room, and then lets Dask move the result.
- Each worker's limit counts a shared result in full.

Four things stand from the first design:
- **Each worker owns its snapshots.** A reader fetches and then `adopt`s, since Dask freely drops the first replica or retires its worker.
- **A holder offers two refs**: the one that all copies came from, and its own. Readers try the first, so a broadcast is one swarm and a node keeps one copy.
- **One extra request**, `plasmid_offer`. Whatever is not offered or cannot be fetched is then asked for in Dask's own way. That one rule covers a full store,
  a dead node, a plain worker and a value that will not unpickle.
- **The threshold of 512 KiB is a judgment.** At a4ac9fb, a result that was read once gained only above 4 to 16 MiB, and cost up to 1.6 ms below that. The threshold is lower for
  the sake of results that many workers read.

## Wrong guesses
- **That untouched mappings, which the memory monitor cannot see, would cause kills.** Touching them on arrival raised the median peak of the review's program from 677 to 719 MiB.
- **That a failed fetch could be passed around as an exception.** Its traceback kept the frame, and so the snapshots in it, until the next garbage collection.
- **That the stores empty once a dead machine's results are dropped.** A cached copy rightly stays until a new node at that address proves that its owner has ended.
