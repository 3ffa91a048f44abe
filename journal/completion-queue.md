# Run asyncio's calls as fibers behind one completion queue

January 2027. It stands.

## The problem
`plasmid.aio` had two ways to wait. Gets, streams, pushes and frees had forms in the C++ client that can be polled. Every other call was the blocking call on a Python thread, in four pools that grew to 4,096 threads each.
Puts paused between steps, and one more thread resumed them. Another watched the node. What a cancelled call had made was undone in Python, which had to be safe against a signal handler at any line.
With 4,096 calls of `create` waiting, [the next write did not begin](bugs/client-other-asyncio-calls-take-threads.md).

## The options
| Option | What it needs | Verdict |
|---|---|---|
| A form that can be polled, for each call | About fifteen more state machines. That for puts doubles each wait in `put.cc` | Not built |
| C++20 coroutines | Every function between a call and its wait changes, and blocking calls pay for frames | Not built |
| **Fibers:** the blocking call on a stack of its own | One branch where a call sleeps, in `Call::block` | Kept |
| Fibers for gets too | Three more wakeups for each get, and a stack for each of a million | Not built. Gets are still polled, and report to the same queue |

The fibers use glibc's `ucontext`. Boost.Context would save a system call of 0.2 µs in each switch, of a call that takes 60 µs, but every program that links the client would need it.
A fiber moves between threads, so that one long copy holds up no other call. Calls that copy have eight threads, and the rest have two of their own.

Three interleaved runs, on three cores of a busy machine:

| | Threads | Fibers |
|---|---|---|
| A put of 1 KB, one at a time (µs) | 120, 132, 102 | 81, 75, 89 |
| 20,000 such puts in one `gather` (µs each) | 148, 175, 147 | 61, 54, 59 |
| `create` and its seal (µs) | 274, 238, 253 | 185, 196, 226 |
| `contains` (µs) | 88, 65, 76 | 72, 56, 78 |
| Eight puts of 64 MiB (ms) | 60, 70, 64 | 58, 66, 73 |
| Until 4,000 calls of `create` all wait for room (ms) | 2,748, 2,877, 2,639 | 191, 236, 199 |
| Threads meanwhile | 4,003 | 12 |
| Cancelling them (ms) | 7,801, 4,369, 8,276 | 265, 309, 267 |

## The decision, and its costs
`CompletionQueue` is part of the C++ client. No call in it takes the GIL: arguments are converted before it starts, and results when its task takes them. Whatever is not taken is undone in C++, where no Python signal handler can interrupt.

- A waiting call maps 256 KiB, and touches a few pages. Only the first 1,024 stacks of a pool get a guard page, since each takes two of the 65,530 mappings that a process may have.
- `run`, `open` and pickling still take a Python thread each, since they run the program's own code or read files.
- [Hundreds of gathers that fail together](bugs/client-a-million-errors-take-time.md) were still late. That time is the node's.

## Wrong guesses
- A new thread for each pickling would be cheap enough, so no pool at all would be left. It took `put_value` of a small value from 101 to 153 µs up to 742 to 904 µs (commit 5d854008). With threads that linger for 50 ms, it takes 127 to 140 µs.
- The code would shrink. The Python did, by about 450 lines, but the C++ grew by about 900.
