# A review by someone who had not written the code

After the work on speed and on failures, one reader went through `include`, `src`, the bindings and the Python package, and followed one
byte from `put` to a remote `get`, and one failure from silence to the reader's error. The fault test, and a few of the benchmarks'
modules, were not read. The rule was to change no behaviour. The check was the simulator: `simulate --seeds 2000` counts events,
answers, errors and bytes, and its counts were the same before and after each change to the logic. Nothing was timed.

## What was sound
The byte's way is short, and the files are where one would look. No two places shared six identical lines. A search for names
that are declared and never used found only two accessors, which tests use. Where the code does not use a library that is at hand (`Pool`,
`NumberMap`, `Bitmap`, the notice to systemd), a comment says why.

## Two bugs
Neither had harmed a caller, and each now fails the build or the lint. [Bugs found](bugs-found.md) has both.
- Two messages had the same kind, and the test that pins the kinds had pinned both.
- Two classes were `plasmid::Stream`, and shared a destructor's symbol.

## What was changed
**Directories.** `src/node` had 57 files of two sorts. Those that decide are now `src/core`, which the lint holds to no I/O. Before, only
habit did. `src/os` no longer includes the store. The benchmarks are sorted into `scenarios`, `job`, `faults` and what they share.

**Files with several jobs.** `worker.h` gave up `request.h`, `worker_tools.h` and `views.h`. The client's `get.cc` gave up `view.cc` and `stream.cc`.

**Names.** A name went if it had to be explained before it could be read, or if it meant two things. Earlier entries of this journal use the old ones.

| Was | Is | Was | Is |
|---|---|---|---|
| Baton | `CoreLock` | Errand | `OwnerRequest` |
| Chore | `UnlockedIo` | Vigil | `Watchlist` |
| Crew, Post, Hand | `IoThreads`, `Socket`, `Thread` | Holdup | `WaitReason` |
| Staffing | `ThreadScaler` | Mishaps | `ErrorCounts` |
| Desk | `status::Service` | Excerpts | `SpillBuffers` |
| Shelf, and to file | `LruList`, and to index | the message Doubt | `Audit`, since peers are doubted too |
| the client's Line | `SessionSocket` | a copy's lender | `adopted_from` |
| the node's Stream | `StreamRequest` | a sender's Stream | `OfferQueue` |
| Dask's Shelf | `Connection` | patience.h | `timeouts.h` |

Seats, scouts, claims, allotments, the greeter and the metronome stay: each is the ordinary meaning of its word, and no plainer name was
as short. The [architecture](../docs/architecture.md) has the glossary.

**Rules that were in several places.** Cutting a list into messages (five), punching a hole in a file (three), where a block's checksum
lies, ranking owners by their bytes, drawing a nonce, the error for a silent node, and the shell that removes a directory (two each).
The two shells differed, and the more careful one was kept.

## What is left, worst first
None of the first four can be redesigned without changing what the simulator counts, so each would need the long runs again.

1. **`Fetch` is four things**: a small fetch, a swarm's, a scout, and a referral's detour, told apart by null pointers and flags.
   Most of its functions ask which it is. A class for the small fetch's one block, beside `Swarm`, would be the first step.
2. **Silence is counted four ways**: by `Silence` for peers and owners, by `Search`, by an owner's `Holders` in beats, and by a waiting `Call`.
   The allowances in `Silence` each answer one failure that was seen, and together they are hard to reason about. A `Cause` is also sorted
   into passing and lasting three times, each a little differently (`Failure::is_silence`, `Peers::is_suspect`, `holders.cc`).
3. **`Admission`'s line has five flags and five times**, which are really a few states. They are now explained, but not simplified.
4. **`Read` has four base classes**, and its state is which of their lists it is on.
5. **`Transfer` is a bag of public members, and holds the store.** `src/core` reaches through it, and sets the fields of a `Copy` itself.
   Renaming it would touch most files and hide nothing.
6. **The simulator's shell repeats the rules of `Network` and `Greeter`.** They are I/O and decisions in one, so nothing keeps the two in step.
7. **`Done` is an untyped reply.** Its items are offsets, counts, owners or flags by the request, and `Contains` doubles as a barrier.
8. **Checking an object's blocks, the root first, is written five times**, each with its own pacing: on arrival, on an audit, on a restore, before a promotion, and in the client.
9. **`Store` does the compactor's moving**, and has it as a friend. `src/transfer` has over forty files, and could give the swarm a directory.
10. **Many comments are so short that they need the code to explain them**, and lean on "it" and "those". Only those in the way were rewritten.
11. The benchmarks parse sizes by themselves and have two probers. The list of commands is in both C++ and Python.
