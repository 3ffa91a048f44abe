# A repair evicted last copies whose owner had yet to hear of the loss

Status: fixed.

**How it showed.** An independent tester attacked [the first fix](owners-repair-evicted-last-copies.md). A lost node was the home of 2,000 objects that a reader had cached. Another worker's repair evicted them all in 5 of 10 runs after a kill, and in every run after a silence. So did the repair of a dataset.

**Cause.** The first fix took it that all owners hear of a loss within a tick. An owner that has probed the holder in this beat waits for the next, up to `0.2 T`. An owner of objects with one copy watches no holder, so it learns of a silence a timeout later, or never. A dataset's repair was not held back at all.

**Fix.** The destination asks instead of guessing. Before the first placement after a loss evicts cache, `PromotionGate` has every owner of a copy on that node probe the holders that it relies on. An owner answers when it has their verdicts and has begun its promotions. Repairs of datasets pass the same gate. An owner that has failed is passed over, and a round ends after `1.5 T`, so the repair is always made. An owner tells a destination of the loss even if it chooses that node much later.

**Not chosen.** Telling the other owners that the node is down would be quicker. But one node's verdict may come of a partition that they are not part of, and they would act on it without a probe.

**Test.** `test_a_repair_after_a_silence_spares_the_last_copies_of_an_owner_on_another_node`, `test_a_repair_that_must_evict_is_made_though_the_owner_of_the_cache_is_silent`, the `Gated` tests, `Repair.ACheckProbesUnwatchedHoldersAndIsAnsweredAfterThePromotions` and `Repair.ADestinationThatIsChosenLongAfterALossIsToldOfIt`.

**Cost.** Three new messages: `CheckHolders`, `HoldersChecked` and `HolderLost`. A repair that must evict begins about `0.9 T` later if an owner of the cache, or one of that owner's holders, is silent. The first further copy of a put or a drain that must evict after a loss waits in the same way, and so does a drain's copy of a dataset. Each round makes the owners probe all their holders once. An owner that is stopped for a timeout can still find its cached copy evicted, as by any reader.
