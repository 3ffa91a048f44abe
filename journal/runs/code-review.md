# Findings: a review of the code by a new reader

2027-01-04 and the night after. This describes the code before [the removals](../removals.md) and [the failure detector](../failure-detector.md), which dealt with much of what is listed as left.

After the work on speed and on failures, one reader went through `include`, `src`, the bindings and the Python package, and followed one
byte from `put` to a remote `get`, and one failure from silence to the reader's error. The fault test, and a few of the benchmarks'
modules, were not read. The rule was to change no behaviour. The check was the simulator: `simulate --seeds 2000` counts events,
answers, errors and bytes, and its counts were the same before and after each change to the logic. Nothing was timed.

## What was sound
The byte's path is short, and the files are where one would look. No two places shared six identical lines. A search for names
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

**Names.** A name went if it had to be explained before it could be read, or if it meant two things. Commits from before the review use the old ones.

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

Seats (now upload slots), scouts, claims, allotments, the greeter and the metronome stayed then: each was the ordinary meaning of its word, and no plainer name was
as short. The [architecture](../../docs/architecture.md) has the glossary.

**Rules that were in several places.** Cutting a list into messages (five), punching a hole in a file (three), where a block's checksum
lies, ranking owners by their bytes, drawing a nonce, the error for a silent node, and the shell that removes a directory (two each).
The two shells differed, and the more careful one was kept.

## The second pass: redesigning the tangled classes
The first pass guessed that the worst tangles could not be redesigned without changing what the simulator counts. That was wrong. Before
the first four changes below (906410b) and after them (e6a55ac), `simulate --seeds 10000` printed the same: 42,666,516 events, 2,209,998
answers and 184,581 errors, with only seed 4246 failing, [as it was known to](simulator.md#at-1600abb). Nothing was timed in this pass either.

**`Fetch` was four things**, told apart by null pointers and flags (d78db5c). It now has only what all fetches share: waiters, sources, and
the search. `Scout`, `SmallDownload` and `LargeDownload` each own the rest, and the detour of a referral belongs to the small one alone.
- The other design was one class with a part for its blocks. It was not built: the referral and the scout's questions are not about
  blocks, so their flags would have stayed.
- The price is a dozen virtual functions, most of them for the large download. They list, in one place, how the kinds differ.
- A small fetch is still one place in a pool, of 280 bytes instead of 288. A `std::variant` of the three would have made it as large
  as a swarm, so each small kind has a pool of its own, and `Pooled` lets a plain `unique_ptr<Fetch>` own it.

**`Admission`'s line had five flags and five times** (e9ebc84). Two flags and two times were one thing, now a `Gate` with three states and
one time. Four more were about the claim at the head, and are now a `Head` that starts afresh with each. The last flag only ever
mattered for the workers' line, and has left the struct.

**`Store` did the compactor's moving**, and had it as a friend (7431be1). That is now a `Mover`.

**Checking an object's blocks was written five times** (e6a55ac). `Layout::find_damage` and `Layout::audit` now know that the root goes first,
and their callers keep only their pacing. A small object used to be hashed twice by an audit, as the root and as the block.

**`Done` was an untyped reply** (8b65fe3). Each question that has an answer of its own now has a struct for it, and `Done` only says which of a
request's objects failed, and where drafts lie. `Contains` doubled as a barrier, which is now `Sync`. This changed the protocol's version.

**Comments.** The opening comments of most headers, and many of those on their members, were rewritten as whole sentences, as were
the pages on the protocol and the fault test.

### Two things that were left on purpose
- **`Read` keeps its four bases.** Each is a hook on a list, and a `Read` can be on two at once, so they do not make a variant. As members, each would need a
  pointer back, in every object of every gather. Its header now has a table of its states.
- **The table of peers still never shrinks.** A `PeerId` is a bare index, and some twenty-five members and containers keep one with no count. To reuse an
  index safely, each would have to become a counted handle, and one that was missed would send a message to the wrong node. A cap instead would leave a node unable to
  meet a new peer until it restarted. An entry takes about 250 bytes, and a restarted node reuses its own, so only forged refs make the table large.

## What was left, worst first
1. **Silence is counted four ways**: by `Silence` for peers and owners, by `Search`, by an owner's `Holders` in beats, and by a waiting `Call`.
   An owner's silence has since been [given a class and a rule of its own](failure-handling.md), but a peer's still has several allowances. A `Cause` is also sorted
   into passing and lasting three times, each a little differently (`Failure::is_silence`, `Peers::is_suspect`, `holders.cc`).
2. **When a search calls an object lost** is decided by `Fetch::verdict_of_search` and five questions to `Search`. The rule should be in one place.
3. **`Transfer` is a bag of public members, and holds the store.** `src/core` reaches through it, and sets the fields of a `Copy` itself.
   Renaming it would touch most files and hide nothing.
4. **The simulator's shell repeats the rules of `Network` and `Greeter`.** They are I/O and decisions in one, so nothing keeps the two in step.
5. **`Admission::admit_waiting`** still weighs ranks, turns and overdue lines in one loop.
6. `Read`'s four bases, and the table of peers, as above.
7. **Comments inside `.cc` files** are often as terse as the headers' were.
8. `SpillBuffers` checks a block by itself, since it has only that block and its checksum in memory.
9. The benchmarks parse sizes by themselves and have two probers. The list of commands is in both C++ and Python.
