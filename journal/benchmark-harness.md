# The benchmark harness

The harness shares 32 cores with up to 1,000 nodes, so whatever it wastes is charged to the store.
These are the choices that could bend a figure. All runs were on one 32-core virtual machine that
was compiling and fuzzing at the same time, so only large differences mean anything.

## Gather as refs arrive, or once?

A task can call `get_many` on whatever refs have come (`--gather eager`), or wait for all of them
(`--gather once`). Two runs of each, alternating, with the profile's index left out:

| Profile | Seconds, eager | Seconds, once | Nodes' CPU s, eager | Nodes' CPU s, once |
|---|---|---|---|---|
| `rack` | 1.80, 1.50 | 1.89, 1.72 | 7.4, 6.2 | 5.9, 6.5 |
| `wide` | 4.42, 8.16 | 7.04, 8.23 | 57, 63 | 60, 66 |
| `swarm` | 6.17, 3.85 | 3.26, 7.04 | 65, 54 | 59, 58 |
| `crumbs` (not alternating) | 11.6, 26.8 | 12.7, 9.2 | 285, 363 | 220, 215 |

On `rack` eager wins, because gathers overlap the later scatters. `wide` and `swarm` are within the
noise. On `crumbs`, where the cores are the limit, eager makes smaller batches and costs the nodes
30% more CPU time or worse. Eager is the default, since the capped profiles are the ones with a
wire limit. The option stays, because users will do both.

## Checking without the store's checksum

Every byte comes from a PCG64 stream with a new key in each run. The generator can jump to any
position, so a task makes the expected bytes again and compares them, at 2.3 GB/s a core. No digest
or reference copy has to reach it. Checking `wide`'s 50 GB took 1.2 s.

## A bridge, with static neighbours

A million neighbour entries make 1,000 hosts take 10 s to set up, so the network is built once for
all runs, and told to keep no TCP metrics between them. The namespaces have no names: nothing is
left to delete after `kill -9`.

## When does the swarm hold every chunk?

The first guess was "when the source has sent the size, plus headers". With the source killed or
frozen at 1.03 times the size, all 500 receivers got `ObjectLost`. In clean runs it sends 1.10 to
1.16 times the size, so some chunks probably leave twice before the last leaves once. `--at whole`
waits for the first complete receiver instead, which is later than needed but certain.

## Faults in mid-run, and what to compare with (2027-01-05)

**A victim of `job --fault` has no part in the arguments.** In the job as defined, every node holds arguments that have no second
copy, so freezing any relay ends in `ObjectLost` and the run measures only the timeout. The workload therefore leaves out each
argument that a victim would make, hold or read, in the clean run too. `gather --pattern arguments` measures the loss of a holder.

**The fault strikes by the clock**, at a third of the index's time on one link. Striking by the store's own progress would need a
call that another build may lack, and the switch's counters do not exist across machines.

**Bare TCP is not iperf3.** iperf3 sends one small buffer that stays in cache. `--against tcp` moves the job's own bytes from
shared memory into committed pages. With 8 nodes at 40 Gbit/s on a busy machine it took 1.22 times the wire limit (worst of
three: 1.28), where c6586bb took 2.06 (2.27).

**Open MPI needs an idle machine.** Its ranks poll. Beside other builds, its pipeline took 12.4 times the wire limit in one run.
