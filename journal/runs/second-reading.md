# Findings: a second reading of the code, before version 1.0

2027-01-05. A reader who was new to the code started from [the architecture](../../docs/architecture.md), and read all of `src` and `include`.
The two tasks were to follow a byte from `put` to a remote `get`, and a silent holder from the missed probe to the reader's error. The bindings and
the Python package were not read. [An earlier review](code-review.md) did the same before the failure detector was rebuilt.

The changes kept all behaviour. `simulate --seeds 2000` gave the same 10,277,966 events, 587,338 answers and 47,598 errors before and after.
Nothing was timed.

| | Before | After | Goal |
|---|---|---|---|
| C++ files in `src` and `include` | 224 | 195 | under 200 |
| Lines in them | 27,799 | 27,589 | fewer |
| Modules on the path of a failure | 7 | 5 | 4 |
| Modules on the path of a small object | 17 | 14 | |
| Further modules for a block of a broadcast | 4 | 4 | |

A module is a header with its source. The failure's five are `detector`, `fetcher`, `search`, `read`, and `transfer`, which only passes a suspect from the first to the second.
The lines fell by under 1%: there was little dead code, and no two places shared six identical lines.

## One bug
`Fetcher::poll` worked out anew which party to probe, from a field that a second push of the same object overwrites. It could then name an owner that nothing
watched, and the `Detector` would have dereferenced null. It was found by reading, and this reader did not reproduce it. The fetch now probes the party that it watches.

## What was fixed
**Comments.** About 250 were rewritten or added. Most had a pronoun or a fragment for a subject, such as "Of those." and "Meanwhile.". Three headers had their opening
comment twice, and two comments named things that no longer existed.

**Fragments.** The first review had split several of these off. Following one call then meant opening too many files of 20 to 60 lines.

| Now in | Was also in |
|---|---|
| `core/read` | `gather` |
| `core/worker` | `views`, `worker_tools` |
| `core/core` | `resident`, `layer` |
| `core/push_request` | `throttle` |
| each request's own file | `wait_reasons` |
| `transfer/search` | `questions` |
| `owner/holders`, `owner/repairs` | `racks`, `replications` |
| `wire/frame`, `wire/codec` | `frame_reader`, `frame_writer`, `inbox` |
| `node/status/report`, `node/status/http_server` | `snapshot`, `page` |
| `cli/main.cc` | five other files |

**Names.**

| Was | Is | Why |
|---|---|---|
| `object_to_nodes_of` | `error_if_too_many_nodes` | In an object store, "object" does not read as a verb |
| `Read::look_out` | `monitor` | The `Fetcher` already called the same thing that |
| `Channel::Read`, `Transfer::Storage` | `SocketRead`, `Memory` | Each had an unrelated namesake |
| a fetch's `Trouble` and `Calm` | `Recovery`, `Polled` | They named moods, and not what happens |
| `Metronome`, `condemn`, `to_be_had` | `Ticker`, `drop_as_corrupt`, `obtainable_by_spilling` | Plain words existed |

**Dead code and indirection.** `Pooled` and `os::descriptor_limit` had no users. The `Fetcher` reached the clock and the `Detector` through its searches' tools.
Six helpers with one caller each were inlined.

**The architecture page** did not follow a block of a broadcast, and said that `Transfer` holds the store and that the `Gather` checks the lease.

## What was left, worst first
1. **The deadline of a lost object cannot be checked by reading.** `Search::deadline`, `final_list_due` and `verdict` combine eight timestamps with two kinds of
   expiry and two grace periods. The `Detector` offers seven predicates for "this peer is late". Only the simulator shows that they add up to the timeout.
2. **Datasets have failure detection of their own**, with their own clock, polls and patience. Their "beat" is one tick, while an owner's is four.
3. **Control flow runs through intrusive lists and `flush()`.** An event puts an object in a list, and one of about ten `flush()` methods acts on it later, in an order that
   matters and is mostly unexplained. `Read` has five bases, and "is linked" is its state.
4. **`Transfer` hands out six of its parts**, and `WorkerTools` is a bag of 17 members, so `src/core` can reach nearly everything.
5. **`Window` and `Admission` are tuned heuristics**, with about ten constants in the first. Comments give the reasons, but a reader cannot predict either class's behaviour.
6. **Some words mean several things.** "Room" is store memory, buffer space, a free descriptor and space for a neighbour. "Patience" is the name of seven different durations.
   `Greeter`, `stranger`, `Keeper` and `Site` are coined.
7. **About 25 statements use `a ? f() : g();` for control flow**, and many more use `return f();` on a function that returns nothing.
8. `Client::drain` compares each count with the previous one instead of the lowest, so a count that oscillates would renew its patience for ever.
