# A cold reading of version 2.0
A model that had written none of the code read it for under an hour, starting from [the architecture page](../../docs/architecture.md). Its judgements are model-labelled.
The aim was to find what could be deleted, since the C++ had about 63,000 lines against a goal of 48,200.

**That goal cannot be met by deleting dead code, because there is hardly any.** The size comes from behaviour: most of what looks removable defends against a case that has a test and an entry in `journal/bugs`.
The mechanisms listed below come to about 4,500 lines, and most of them could go only with something that users have today.

## What was read
| How | What |
|---|---|
| Once, in full: about two fifths of the C++ | `src/client`, `src/node` without its web page, `src/cli`, `src/os`, `src/wire`, `src/datasets` |
| In part | `src/base` (about half), and of the Python only `drain.py` and `remove.py` |
| **Not read**, and only searched with the tools below | `src/store`, `src/owner`, `src/membership`, `src/transfer`, `src/core`, `include`, `python/bindings`, the rest of `python/plasmid` |
| Not reviewed | `tests`, `bench` |

So this says nothing about whether durability, jobs or the failure detector are right, nor whether they repeat each other's ideas.

| Tool | Result |
|---|---|
| Clang's index of the product (`c-index-test -index-file`): 15,818 declarations and 76,231 references | About a dozen functions had no caller. The fields that it showed as unused were spot-checked, and were filled by position or held for their destructors |
| The same index, for messages never built and enum values never made | None, once the eight candidates were looked at |
| A search for six or more lines that are repeated | No identical run in `src`. Its 42 pairs of the same shape are mostly declarations of messages |
| `vulture`, on the Python | Only public methods, commands and hooks of other libraries |

`remove.py` and `drain.py` share only their imports. The hash tables and lists are Boost's already. `Bitmap` and `Pool` say why they are not, and their reasons are good.

## What is good
- The architecture page is a true map. The class names in it are those of the code, and its two walks, of a byte and of a failure, are the right way in.
- Code that decides does no I/O, so `src/datasets` can be understood without `src/node/files`.
- Most headers open with the one idea that the file needs. `hatch.h`, `frame.h`, `keeper.h` and `port_guard.h` are models.
- Messages are plain structs, and each says what answers it. Errors say what to do.
- Undoing is done by destructors (`Call`, `NewObjects`, `Unclaimed`), so most error paths have no code.

## What is hard to follow
- **`BatchWriter`** (`client/writing/put.cc`) has about 30 fields. It looks ahead, rewinds, pauses and starts again with a booking, all in one class.
- **A `Call` can be waited for in three ways**: on a thread, on a fiber, or with a `Wait::ready` callback. The node's silence is counted separately in `Call::block`, `Session::watch_for_listeners` and `Session::finish_detached_frees`.
- **A class's methods are spread over files.** `Session` is defined in five, and `Datasets`, `PathDataset` and `NamedDataset` in two each. `reports.cc` and `datasets_report.cc` have nothing to do with each other.
- **`Network` keeps a link's state in eleven tables** by `PeerId`. Nothing lists which combinations can occur. `NameCheck::flush` decides whether a node stops in one nested condition of seven terms.
- **Words still have several meanings.** A *home* is a ref's first node and a node's directory of datasets. A *census* is an owner's list of objects and a poll for a dataset. A *share* is a part of a job, an owner's bytes in a store, and a call's part of a booking.
  `Ledger` and `Frees` each name two classes, and *leads* are two things. None was renamed, since each rename crosses much of the tree.
- **Flags in messages** are integers of any width, set by position, as in `wire::Allocate{0, page_size, count_staged(), scatter, staged_bytes, saving_.job}`. Two swapped fields would compile.
- Many comments give the reason for a rule in so few words that it makes sense only after its bug's entry has been read, and they do not name that entry.

## Bugs
- [A failed put of several datasets left the others behind](../bugs/datasets-failed-put-of-several-left-the-rest.md). Fixed.
- An experiment had left `getenv("LT")` in `Greeter::tick`, where that variable tripled the time limit of a dial. It has been removed.
- Suspected, and not tested: `Draft::State::renew` sleeps its thread and not its fiber. A seal in a `CompletionQueue` that waits for pages would hold up that queue's other calls.

## What was removed
It came to a few dozen lines. Other unused functions that the index found had gone in other changes by then.
- Five functions without a caller, two branches of a draft's seal that could not be reached, and the text of `plasmid drain` for objects that a node owned itself.
- Second copies of `is_within`, of the chained checksum and of the decoding of a reply, and all but one of the kernel's limit on links and of the path to a descriptor.
- Three comments that were wrong or could not be followed, and the help of the metric `detached_objects`, were rewritten.

## What more could go
The lines are estimates from the files' sizes. None of this was tried.

| What | Lines | What it would cost |
|---|--:|---|
| A member's free room in the view (`MemberRecord::room`). It is gossiped, and only a unit test reads it | 20 | Nothing but a run of the simulator, whose seeds it shifts. It would save gossip |
| `lenders_mark` in `os/store_file.cc`, which is for workers of a build that the node now refuses | 10 | Probably nothing; the tests of forks must confirm it |
| `PendingGet`, `PendingPut`, `PendingLocations` and `Wait::ready` as a mechanism of their own. Fibers have replaced them, and the product itself no longer starts a `PendingPut` or a `PendingLocations` | 400 | They are in the C++ API of version 1.1. As wrappers of a fiber they would keep working, and save about half. **This is the best next step** |
| Three of the four walks of a path's links: `PathResolver`, `LinkWays`, `Snapshot::resolve` and `entries_on_the_way` | 100 | Each looks at a step differently, so one walk needs a visitor, and the tests on NFS |
| Two of the three ways to ask every member: `Census` with `Inquests`, `Listings`, and jobs' `Seeks` | 300 | A redesign, to be measured with crowds of readers |
| Keepers of paths' datasets, if those were objects of a job too | 700 | Several nodes might read a master copy at once |
| Mending a dataset after a cleaner of `/dev/shm` | 300 | A cleaned copy would count as lost |
| New pages for a sealed draft (`DraftRecycler`, `Renew`, `OwedMemory`) | 450 | A device could write into a sealed object, or else each draft is copied |
| Views that outlast a fork or their node (loans, `ForkAlarm`, `StoreSweeper`, the locks on pages) | 700 | A forked child could not read its parent's views |
| `Cover` and its mounts | 850 | Tools would no longer find inputs under their own paths |
| Sharing too few descriptors, hedged dials, spares and `PortGuard` | 400 | Slower recovery on long paths, a required `ulimit -n`, and trust in a machine's other users |
| `OomGuard`, and running under `ulimit -v` | 300 | The kernel would usually kill the node first |
