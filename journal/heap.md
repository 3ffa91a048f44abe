# The heap has a fixed size, and malloc counts it

2027-01-08. **Stands.**

## The problem
A node's records of objects and calls are private memory, and the kernel does not refuse that: it kills the process. Version 1.1 read `/proc` and the cgroup every 200 ms, and let work have what seemed free.
So nobody could say at the start how much memory a node would take, and the limit moved with everything else in the cgroup. Cached inodes looked used, and the pages that a dataset had given up looked free.
Each such case got a rule: debts, slack that calls could borrow, a flag for the reading of a manifest, a removal that waited for the heap. 42 of the first 510 recorded bugs were about the heap or long calls (model-labelled).

## The options
| | What it sees | Why not |
|---|---|---|
| Sample the kernel (until 095eb1ec) | Resident memory, and the neighbours' | Above |
| Each structure reports its size | What somebody remembered to report | Not built. Dozens of structures, and each new one is a chance to forget |
| Count in `operator new` | All C++ | Not built. It misses OpenSSL's buffers and the pools' aligned slabs |
| **Count in `malloc`** | Every block of the process | Chosen |
| An arena of fixed size | Pages, exactly | Not built. An allocation that fails cannot be undone halfway through a message, so work must still ask first, and the arena would only add a way to crash |

## The decision
`--heap` is fixed at the start. The program defines `malloc` and its kin, which count each block and call glibc's. The node's first thread has counters of its own, so it needs no locked instruction.
Work still asks before it begins, with an estimate, which stands in for the count until the round of the loop ends.

A count is not resident memory, since glibc keeps freed pages. So the node also counts the bytes freed since its last `malloc_trim`, assumes that none was used again, and trims before those and the live bytes could pass `--heap`.

What it costs: a node no longer yields to its neighbours. If they fill a shared cgroup, the kernel [kills one of them](oom-killer.md). Several nodes under one limit each need a `--heap`.
