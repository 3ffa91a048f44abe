# Runs with stores that are too small

These belong to the records on [admission](../admission.md), [spilling](../spilling.md) and [fragmentation](../fragmentation.md).

    .venv/bin/plasmid bench memory            # or --cases pressure spill fragments stalls jobs repair whole

Stores of 256 MiB, on loopback. One run each, on 14 cores of a machine whose other cores were busy. The figures
were recorded at 1600abb. `pressure` varies much: twice more, in turn with ba97826, it ended in 2.0 and 3.2 s, against 1.9 and 1.7.
An earlier run of `spill`, at 6cf3dbc, was 30 to 45% quicker; the two were not run in turn.

| Case | What happens | Seen |
|---|---|---|
| `pressure` | 32 gathers and 8 pushes bring 7.3 times the store to one node | all end in 4.6 s; it receives 100.00% of the bytes wanted; a small `get` from it takes 1.4 ms, and 48 at worst |
| `spill` | five times the store is put, and read in random order | all bytes right; 516 MiB/s to put, 350 to read there, 310 from a peer |
| `fragments` | churn leaves half the store to survivors, then one object asks for all the rest | it fits. With 164 survivors: 62 ms. With 136,013: 455 ms, and the node's longest pause is 20 ms |
| `jobs` | twenty jobs on eight nodes, every third cancelled | the 20th takes 0.95 times the 2nd, and the last five 1.00 times the first five; stores return to 0 bytes; descriptors stay at 152 from the third job on (96 before the nodes have connected); private memory is at most 0.4 MiB at the start, 2.6 after the third and 2.7 after the last |
| `repair` | `copies=2` under reads: three holders are killed in turn, then five nodes are drained and restarted | 9,260 reads, none failed; the slowest repair takes 0.53 s and the slowest drain 0.11 s |
| `whole` | four peers scatter 104,860 objects to a node that spills, and read them back | resident memory, page tables and socket queues peak at 290 MiB; the formula gives 316 for what was in flight, and 370 for the whole budget |
