# An open failed for ever after one holder's pause, or never ended after five bad sources

Status: fixed.
Reproducer: `datasets_holder_stays_barred_after_a_pause`, `datasets_five_bad_sources_hang_an_open`

**How it showed.** While opens overlapped, a holder that had once paused was never tried again. With five holders that all failed, an open fetched in a circle.

**Cause.** Failed sources were kept in a ring of four, which was cleared only when no open was waiting.

**Fix.** Up to sixteen sources are barred in turn. When the node's own census finds only barred ones, that lap is over: a path is read from its master copy, and for a name all bars are lifted. Each call fails after two laps of its own.
A refused dial also ended a search at once, although a firewall can refuse briefly. It now counts as silence.

**Test.** `DatasetWaits.AHolderThatFailedIsTriedAgainThoughOpensOverlap`, `DatasetWaits.AnOpenEndsHoweverManyHoldersFail` and `DatasetWaits.OneRefusedDialIsNoProofThatADatasetIsLost`.

**Cost.** `ObjectCorrupt` comes after two tries of each holder instead of one. While a node in `--peers` is down, `ObjectLost` and a put's "cannot make copies" take `0.7 T`, where they came at once. `DatasetStatus` carries sixteen hashes instead of four ids.

**Review.** No open hung in 21,000 seeds of an independent review's `DatasetTurmoil`. With 600 members down, it found that [keepers were tried one by one](datasets-keepers-refused-one-by-one.md), an older bug that is fixed.
