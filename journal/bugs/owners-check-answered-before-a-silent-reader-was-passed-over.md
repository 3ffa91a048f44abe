# A repair evicted last copies while their owner waited for a silent reader

Status: fixed.

**How it showed.** An independent tester attacked [the round of checks before a repair](owners-repair-outran-other-owners.md). The home of 2,000 objects and one of their two readers fell silent together. Another worker's repair evicted all the live reader's copies, in 4 of 4 runs with `--timeout 20` and 2 of 6 with `--timeout 2`.

**Cause.** The owner answered `CheckHolders` as soon as it had begun its promotions. They had gone to the silent reader, which is passed over only at the owner's next tick. The live reader's gate opens a tick after the answer, or half a second at most, so it could open first.

**Fix.** An owner does not answer while it expects a prompt answer from any holder of last copies. So the promotions that it redirects are sent before the answer. A round still ends after `1.5 T`.

**Test.** `Repair.ACheckIsAnsweredOnlyAfterASilentReaderHasBeenPassedOver`.

**Review.** The owner probes sixteen readers in a tick, so it was suspected of answering early if more are silent. It does not: `Repair.ACheckIsAnsweredOnlyAfterFortySilentReadersHaveBeenPassedOver`.

**Cost.** A repair that must evict begins a round trip later if last copies have several holders, and a tick later if one of those is silent.
