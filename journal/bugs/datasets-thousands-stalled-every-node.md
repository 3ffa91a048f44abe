# Some thousands of datasets stalled every node

Status: fixed.
Reproducer: `datasets_thousands_stall_every_node`

**How it showed.** From about 8,000 datasets a node, with no fault, nodes stopped answering for seconds and calls raised `NodeUnreachable`.

**Cause.** Each poll walked all datasets to count the room, and all keepers polled in one beat. Every beat, broken link, eviction and removal walked all datasets too, and a drain took a census for each at once.

**Fix.** A `Ledger` keeps the totals and the order of eviction. A `Schedule` says when each key is due, and a round looks at 256 of them. Only keys that a call waits for are looked at in every beat. Broken links are
passed on in one walk a beat. Censuses for repairs take turns, at 8,192 polls a beat. The routine question about a missed free has no answer unless there was one.

**Test.** `LongDatasetDrains.OfferOnlyAFewAtOnce`, since the censuses and their two tests are gone. Three real nodes with 27,000 datasets of two copies were put, listed, drained, repaired and freed on a busy machine. The slowest answer of a node took 0.25 s.

**Cost.** Among 600 nodes, one node begins at most 27 repairs or drained datasets a second. A repair that no call waits for hears of a broken link up to a beat later. `AskIfFreed` is new.

**Review.** An independent review drained 600 datasets from a real node with 603 members, 600 of them down, in 22 s. It found that [booked censuses held up repairs and later drains](datasets-censuses-were-booked-for-good.md), which is fixed.

**Second review.** Another drained 27,500 datasets from a real node with 600 members, 597 of them down, with the default `--timeout` and `--patience`. That succeeded after 17 minutes, and every dataset was then on another node.
No answer of any node took much over a second meanwhile. Patience counts from the last progress, and no promise limits a drain's length, so the rate breaks none.
