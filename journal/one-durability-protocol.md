# A dataset that was put is a job's object, and has no protocol of its own

2027-01-08. **Stands.** 96c84dcc has the hooks, and c720f9f2 the switch.

## The problem
Objects and datasets each had their own way to make, count, hand over, drain and free primaries. The two accounted for 88 of the 510 bugs of version 1.1 (model-labelled), and many were the same bug twice.
The datasets' version also judged silence by [its own clock](bugs/datasets-own-clock-gives-false-errors.md), refused puts on a draining node, and had every holder send a heartbeat for every dataset.

## The decision
A put's image is an object of a built-in [job](jobs.md), under one id on all nodes. The store's copy says whether it is a primary, so stewards, handovers, drains and frees need no word of datasets.

| Seam | How it works |
|---|---|
| A put | The client asks for a number, loads the files where it would write bytes, and gets the answer to a seal. Further copies, the commit and the undoing of a failure are the code of any put |
| An offer | `Arrivals` takes no room for an image. It orders one from the dataset layer, which keeps it hidden until its files are installed. So no node vouches for a copy whose installation may yet fail |
| A name | It holds the share, the number and a digest of the founder's address. Shares rank their heirs by that digest, so a node that has forgotten the founder still finds the heir |
| An open | The `Fetcher` searches by id alone, and the holder that it settles on is polled for the size, the checksum and the shape |
| Eviction | A request tells the layer whether it may evict copies in doubt, so one gate guards the last copies of both objects and datasets |

## The options
None of the rivals was built.

| Option | Why not |
|---|---|
| Primaries are plain objects, and an open copies one into files | It needs no hook in `Arrivals`, and primaries could spill. But a node would hold an open dataset twice, against promise 10e |
| The keeper still finds the copies of puts | It keeps the clock that gave the false errors |
| The steward's record has the shape | A record is full at 24 bytes, and a shape has up to 4,096 sizes |
| A name holds the founder's whole address | An address takes 18 bytes and a name has 15. A mistyped name would also make a node dial a random address |

## What it gained
| | Before | Now |
|---|--:|--:|
| Lines in `src/datasets` | 4,684 | 3,137 |
| Kinds of message about datasets | 24 | 13 |
| Failing seeds of the kind `datasets` | about 1 in 1,000 | 0 of 8,000 |
| Moves of a byte in a rolling restart of eight nodes by SIGTERM under load, with one copy and with two | not measured | 1.87 and 1.53 |

The new kind `dataset-waves` adds SIGTERM, removals and nodes that never return. No dataset broke a promise in 3,000 seeds, though four seeds gave false or late errors for other jobs' objects.
The last row is one run of `test_a_rolling_restart_under_load_moves_a_datasets_byte_few_times`, which allows 2.5.

## Where images still differ
The datasets' tests showed five things that they promise and stewards did not do. Each is now a rule for shares of images only.

| Rule | Why not for all jobs |
|---|---|
| A holder whose steward refuses a dial or stays silent for `T` acts as a second steward, if it has a primary or is a recorder | A job may have primaries on every node, and each would call the roll when its steward is merely overloaded |
| Primaries that share a rack move apart when another rack is up | A rack's return would move terabytes of results that are about to be freed. It [now holds for all](bugs/owners-copies-stayed-in-one-rack.md) |
| Readers whose steward is silent share a census, and do not each ask every member | It would suit jobs too, whose crowds still go all-to-all. A census is for one id, though, and a gather seeks thousands |
| A free that only meets refused dials raises | For a job, a member that is not running has nothing to drop |
| A steward with no heap may take 16 KiB for records | A job's heir repairs in windows instead |

## What it costs
- If no node can take a lost primary, every reader retains its cached copy. Before, only `copies` of them did.
- A reader may evict a cached dataset that is in doubt, as it may an object. Before, it waited.
- A put whose targets all receive damaged bytes raises `ObjectCorrupt`, as an object's does, and no longer `NodeUnreachable`.
- A drain counts it as progress whenever a failing target's fetch is seen further on than before. That ends, but a test saw one such gain after ten timeouts, where the old limit of two fetches allowed none.
- A node that is no recorder forgets a free after `2 T`, and then asks the steward.

## The gate stays
The plan was to delete `PromotionGate` next. What went is the datasets' copy of it: their doubts, retentions and borrowed keepers. The gate itself answers another question than the protocol does.
Handovers keep a *primary* from being given up. The gate keeps a repair from evicting a *cached* copy that the same loss has made the last (6c).
"Spare a copy whose primaries are all suspect" would need no messages, but a holder does not know where the primaries are once they have moved, and the view suspects a node later than a refused dial starts its repair. That rule was not built.

## What else was to go, and stays
A later review looked for 1,500 more lines to delete, and found about 20 of dead code. `Retained` and `Inspections` had [already gone](drains.md#handovers), and a search for repeated text found no shared logic in `src/owner`, `src/core/jobs` and `src/datasets`.
These verdicts come from reading. None of the removals was built.

| Mechanism | What would break without it |
|---|---|
| `Handovers`, `Vouches`, `Recheck` | They are the one protocol: no primary goes until others have hashed theirs (8a) |
| `Takers` | A drain would wait for a steward, which may be dying too |
| `HolderChecks`, and `CheckHome` for silent owners | They are the gate's answers. Without the second, a dead worker's cache would block repairs for `--orphan-time` (6b) |
| The datasets' `Census` and `Inquests` | A path's copies have no steward, so only a census finds them (10b). Without inquests, a crowd of readers dials every node |
| `Seeks` | A reader that is cut off from the steward alone would get a false `ObjectLost` |

The one large saving that remains is that holders report in two ways: `Leases` to workers, and `Reports` to stewards. One feed for both would replace a few hundred lines, but puts leases (3b) and the main job's hottest path at risk.

## Wrong guesses
- **That a mistyped name is harmless once it names nothing.** Each is a new share, with a steward. Frees of 150,000 such names killed a node for its heap. A node now keeps only the latest 128 shares whose founder nobody knows.
- **That a fetched image could be shown as cache, and promoted afterwards.** If the put's node then died, an heir would adopt that copy, though the put had raised.
- **That a provisional copy could be listed like any other.** The promise check saw a put succeed without a holder that was cut off just before the commit. That holder had been listed, dropped its copy, and raised `ObjectLost`. Listings now leave such copies out, and an open commits one.
- **That moves would be the hard part,** since a store has one copy for an id. Paging removed moves altogether.
