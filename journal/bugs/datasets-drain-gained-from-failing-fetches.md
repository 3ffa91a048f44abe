# A drain never gave up if its only target fetched a dataset and failed, again and again

Status: fixed.

**How it showed.** An independent review gave a drain a target that could fetch a large dataset but not install it. Every new try renewed `--patience`.

**Cause.** [Bytes had come to count as progress](datasets-drain-gave-up-while-bytes-moved.md) if they were more than before. The keeper forgot that mark together with the node, between two tries.

**Fix.** During one drain, only a node's first two fresh starts on a dataset count as progress.

**Test.** `DatasetDrains.GainNothingFromATargetThatFetchesAndFailsAgainAndAgain`.

**Cost.** A third try that takes longer than `--patience` ends the drain with `Timeout`. The copy goes on, and the drain can be repeated.
