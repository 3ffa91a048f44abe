# How to build jobs on the code of version 2.0

The rules, such as H1, are those of [the protocol](../jobs.md). It needs the view of `src/membership`. Each step leaves the tests passing, and ends by deleting what it has replaced.

## The steps
| Step | What | Changes | Deletes |
|---|---|---|---|
| 0. Interfaces | The messages, a `Share` (id, job, copies, owner's address), the ranking and the ref's kind and tag. Refs compare by id, size and checksum | `src/wire/{owner,repair}_messages.h`, `include/plasmid/ref.h`, `src/base/ref.cc`, a new `src/owner/share.h` | |
| 0b. No share ends with its node | **Before any share exists.** Two paths drop an owner's copies: `View::has_ended`, and a node's answer that it has no such owner. Neither may touch a share, on any holder, cached copies included. Nor may a lease's orphan time, but as J4 | `src/transfer/leases.cc`, `src/core/core.cc` | |
| 1. Handovers | H1 to H3 for workers' objects: a holder asks its witnesses itself. `Store::demote` already retains a copy, and `Recheck` already hashes one. An owner fixes `copies` in `Directory::issue`, and `Demote` names the witnesses | `src/transfer/handovers.*`, rewritten on the pattern of `src/datasets/handover.cc`; `src/owner/repairs.cc` | `src/owner/inspections.*`, `AskSaved` and `Saved` |
| 2. Placement | Eight partners on rings, from the view. A steward reads who is up from the view, and probes nobody | `src/owner/holders.*`, `repairs.cc` | `Racks`, the stride, scouting, `HolderProbe` |
| 3. Shares | `Resident` keeps a `Directory` for each share, and they have one `Holders`. Then S4 and F2: such a directory has a freed set, and adopts what it does not know. J1 and J2, and the quota by job | `src/core/core.*`, `worker.cc` (`AskNumbers` names a job), `drafts.cc`, `src/owner/directory.cc`, `src/store/store.*` (`Holdings` names its job), a new `src/core/jobs.*` | `is_detached` and `mark_detached` |
| 4. Commits | P1 to P3. A provisional copy is whole but not visible, a stage that `Copy` already has | `src/transfer/arrivals.cc`, `src/owner/replications.cc`, `src/core/long_calls.cc` | |
| 5. Heirs | S1 to S3, F1, F3, R3, J3 and J4: the census in windows, subscribers, recorders. A message for a share goes to its steward, and no longer to `ref.owner_node` | `src/transfer/leases.*`, `src/core/owner_port.cc`, `owner_request.cc`, new `src/owner/{census,recorders}.*` | `HolderLost` and `follows_loss`, since the view tells `PromotionGate` of a loss |
| 6. Reads | L1 to L3. A job's object waits for no owner and no lease | `src/core/read.cc`, `src/transfer/{search,questions,recovery}.cc`, `sender.cc` | |
| 7. Drains | D1, D2, SIGTERM with its deadline, and a draining node's puts | `src/transfer/handovers.cc`, `src/node/node.cc`, `src/core/drafts.cc`, `python/plasmid/commands/drain.py` | The refusal of a drain for detached objects |
| 8. Datasets | A put's image is an object of the standing job. `Place` on such a share makes an `Image`, and a primary is `Image::set_kept`. Listings use `refs(job)` | `src/datasets/{dataset,datasets,image,keeper,listings}.*`, `DatasetKey` | `src/datasets/{custody.cc,handover.*,drains.*,frees.cc,primaries.cc,room.cc,keeper_loans.h,census_turns.h}`: 1,150 lines, and the doubts of datasets |
| 9. Calls | `store.job`, `jobs`, `refs`, `end_job` and `job=`, in C++, Python and asyncio. `plasmid jobs`, and labels in `top` and in `StoreFull` | `src/client/{put,new_objects,session}.*`, `include/plasmid/client.h`, `python/`, `src/node/status` | |

`PromotionGate` and `HolderChecks` stay, under R3. `PromotionGate::pass_over` and `evicts_for` take an absent node's objects for ended, so they must leave shares in doubt.

Step 8 has the most risk. Today each node gives an image an id of its own, so that it can serve the dataset after the first node has gone. A put's image must instead keep one id on every node, and through a move.

### What remains of step 8
**It is not built, and datasets keep their own protocol.** Shares and heirs came too late for it to be built and checked. This list is from reading the code, and none of it has been tried.

| Order | Change | What makes it hard |
|--:|---|---|
| 1 | Datasets get shares of their own (O16), and a bit in the share's id says so | A holder must know from an `Offer` alone that the object is an image. The id's low byte is already its `copies` |
| 2 | An image carries its `Shape`, or `Offer` and `Found` do | A room's files are mapped *before* any byte lands. Today only `DatasetAdvice` brings the shape, which has up to 4,096 sizes, and a `Record` has no room for it. So ask the source for it |
| 3 | `Arrivals` hands an image's `Offer` to the dataset layer, and answers `Stored` once it is installed | `Arrivals` takes plain room. An `Image` takes its own from `Admission`, and `Layer` has no such call |
| 4 | One id for an image on all nodes, and through a move | `Image::publish` numbers each copy anew. A move has two rooms at once, and a store has one copy for an id. `Image::can_fetch` waits while a damaged copy that is in use has that id |
| 5 | `Store::make_primary`, `demote` and drops reach the `Image` | An image is always pinned, so today the store's flag is only accounting, and `Ledger` evicts. It must still never spill |
| 6 | A name gives its share and number, and an open asks the steward for size and checksum | `Lookup` gives neither, since a ref has both. And 10d lets a reader succeed when it reaches *only* a holder, so holders must answer too |
| 7 | Cached images join `PromotionGate`'s doubts and `Retained` | Only then can `Dataset::doubt`, and the keeper's retention, go |
| 8 | Delete the files in the table above, and the keeper's half for puts | Most of `tests/unit/datasets` scripts the old messages, so its cases must first become seeds |

Changes 1 to 5 can land while the keeper still gives the orders. `simulate --kind datasets` fails [about one seed in a thousand](../bugs/datasets-own-clock-gives-false-errors.md) before any of this.

## Four people
One of them writes steps 0 and 0b first, which is a few hundred lines. After it, these touch different files, but for `src/owner/repairs.cc`, which A changes in a few lines before B begins on it.

| Who | Steps, in order | Waits for |
|---|---|---|
| A, holders | 1, 4, 7 | 3, before 4 |
| B, stewards | 3, 5, 2 | |
| C, readers and users | 9, 6, and `wave` in `plasmid bench` | 3 to run 9, and 5 to finish 6 |
| D, checks and datasets | Jobs in the simulator and the promise check, and then 8 | 1 and 5, before 8 |

Steps 3, 5 and 6 alone make `wave` pass without notice, and step 7 with it.

## What the simulator must add
Its census should check I1 after every event, as `World.check_step` does in `tests/models/world.py`, and I2 to I4 at rest. Each mutation in `tests/models/heirs.py` should become an entry in `tests/sim/planted_bugs.toml`.
The models needed three things to catch them: a node that never returns, two drains at once, and long calm stretches while a few links are stalled.
