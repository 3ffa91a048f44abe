# How to move datasets onto jobs

**This is not built, so datasets still have a durability protocol of their own.** A put's image is to become an object of the standing job, with a name, as [the protocol](../jobs.md) describes.
A dataset from a path stays cache, with its keeper. Promises 10d and 10e, and the form of names, must hold throughout.

The list is from reading the code, and none of it has been tried.

| Order | Change | What makes it hard |
|--:|---|---|
| 1 | Datasets get shares of their own (O16), and a bit in the share's id says so | A holder must know from an `Offer` alone that the object is an image. The id's low byte is already its `copies` |
| 2 | An image carries its `Shape`, or `Offer` and `Found` do | A room's files are mapped *before* any byte lands. Today only `DatasetAdvice` brings the shape, which has up to 4,096 sizes, and a `Record` has no room for it. So ask the source for it |
| 3 | `Arrivals` hands an image's `Offer` to the dataset layer, and answers `Stored` once it is installed | `Arrivals` takes plain room. An `Image` takes its own from `Admission`, and `Layer` has no such call |
| 4 | One id for an image on all nodes, and through a move | `Image::publish` numbers each copy anew. A move has two rooms at once, and a store has one copy for an id. `Image::can_fetch` waits while a damaged copy that is in use has that id |
| 5 | `Store::make_primary`, `demote` and drops reach the `Image` | An image is always pinned, so today the store's flag is only accounting, and `Ledger` evicts. It must still never spill |
| 6 | A name gives its share and number, and an open asks the steward for size and checksum | `Lookup` gives neither, since a ref has both. And 10d lets a reader succeed when it reaches *only* a holder, so holders must answer too |
| 7 | Cached images join `PromotionGate`'s doubts and `Retained` | Only then can `Dataset::doubt`, and the keeper's retention, go |
| 8 | Delete `src/datasets/{custody.cc,handover.*,drains.*,frees.cc,primaries.cc,room.cc,keeper_loans.h,census_turns.h}`, 1,150 lines | Most of `tests/unit/datasets` scripts the old messages, so its cases must first become seeds |

Changes 1 to 5 can land while the keeper still gives the orders. `simulate --kind datasets` fails [about one seed in a thousand](../bugs/datasets-own-clock-gives-false-errors.md) before any of this.
