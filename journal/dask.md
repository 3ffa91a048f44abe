# Dask

Dask's `Worker.data` can be any mapping, but a mapping alone moves nothing: `get_data` reads values out
of it and sends them over Dask's connections. So the worker is a subclass, and the questions were who
owns a result, what still crosses Dask's channel, and from what size the store is worth it.

Figures are from `plasmid bench dask`, at 10 Gbit/s, on 14 cores of a machine whose other 18 were busy.

## Who owns a result
Each worker owns each result that Dask thinks it has; a receiver fetches, and then `adopt`s. Dask
counts a replica as a full copy, so it drops the first one freely, and retires its worker. With the
`adopt` taken out, `test_a_replica_serves_after_the_first_copy_has_gone` fails. Detached objects
were not tried: a killed worker would leak them, and the scheduler would have to free them.

Adopting gives each holder a ref of its own, and Dask sends each reader to any holder. Two workers of
one node would then fetch two objects, and a broadcast would split into swarms. So a holder offers two
refs, the one that all the copies came from and its own, and readers try the first. With only the
holder's own, the test that a node keeps one copy fails. Once the first has gone, a node can get two.

## What crosses Dask's channel
One more request, `plasmid_offer`, answered with refs. Whatever is not offered or cannot be fetched
is then asked for in Dask's own way. That one rule covers a full store, a dead node, a plain worker
in the cluster and a value that will not unpickle, and Dask reports its own failures. Putting refs in
the answer to `get_data` would save a round trip for mixed batches, but a plain worker would take
them for results.

## Read-only or copy-on-write
Read-only arrays would break programs that work on plain Dask: tasks that write to an input, and
clients too, since Dask sends the flag along. So results are mapped privately. With the store in huge
pages that costs nothing: a first pass over 2 GB took 0.22 s either way (a throwaway script).

A value is loaded only while in use, and for up to a second more. Kept loaded it would be pinned, so
the store could never spill, and a nanny would count all of it against every worker that had read it.

## When the node fails
Closing the worker would be simplest, but a cluster whose workers share a node would then hang.
Instead the worker releases the lost keys, hands back the tasks that queue for them, and goes on as a
plain one. The first version did that after one `--timeout` of silence too, which would have
destroyed scattered data for a ten-second pause. It now waits for `worker-ttl`.

The first test of handing back passed with that code removed: when the only copy is lost, the
scheduler takes the tasks back itself. It now also runs with a replica elsewhere.

## The threshold
Seconds for 200 arrays, each made on one of 6 workers and read once on the next, with all sizes sent
through the store (`DASK_PLASMID__THRESHOLD=1`, `--cases sizes --receivers 5 --tasks 3200`):

| Size | Plain, median of 3 | Store | Plain, median of 5 | Store |
|---|---|---|---|---|
| 16 KiB | 0.90 | 0.90 | 0.83 | 0.95 |
| 64 KiB | 1.07 | 1.04 | 0.87 | 0.97 |
| 256 KiB | 0.88 | 1.15 | 1.09 | 1.02 |
| 1 MiB | 0.78 | 1.10 | 0.93 | 1.05 |
| 4 MiB | 0.97 | 1.21 | 0.85 | 1.09 |
| 16 MiB | 1.53 | 1.09 | 1.40 | 1.13 |

The guess was that the store would win from about 512 KiB. For a result that is read once it wins
only between 4 and 16 MiB, and below that costs up to 1.6 ms a result. The threshold stayed at 512 KiB
all the same, for what this case does not show: one copy on a node, and relaying. It is a judgment.

## The figures
| Case | Plain, seconds | Store | Times faster |
|---|---|---|---|
| 3 GB to 10 nodes, four single runs | 25.4, 25.2, 25.1, 25.9 | 3.19, 6.14, 3.32, 3.15 | 8.0, 4.1, 7.5, 8.2 |
| 2 GB to 15 nodes | 22.6 | 2.62 | 8.6 |
| 1 GB to 15 nodes by `client.replicate` | 12.6 | 2.76 | 4.6 |
| 4,096 tiny tasks, median of 5 | 3.55 (worst 4.01) | 3.24 (4.04) | 1.10 |
| again, median of 7 | 4.01 (4.99) | 4.25 (5.64) | 0.94 |

3 GB to 15 nodes needs 51 GB, and was not run. In the run of 6.14 s, a pass over local memory also
took 6 s and 13 s instead of 0.5, so the machine was probably at fault. The tiny tasks' runs differ
by more than the two sides do. `replicate` goes in the scheduler's rounds, so it gains less.

Putting the 3 GB result took 0.8 to 1.9 s, off that clock. It first seemed to take 6 s; that was the
task's own page faults, which were slow once the stores had been committed. `replicate` on plain Dask
twice failed to end, until Dask's memory manager, which drops replicas, was stopped for that case.
