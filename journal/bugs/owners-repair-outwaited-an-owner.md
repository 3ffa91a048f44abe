# A repair evicted last copies once it had waited long enough for their owner

Status: fixed.

**How it showed.** The home of 20 objects fell silent together with 320 of their readers. Another worker's repair went to the one living reader, and evicted all 20 (6c).

**Cause.** [The round of checks before a repair](owners-repair-outran-other-owners.md) ended after `1.5 T`, answered or not, and the owner needed longer to pass over so many readers. Three earlier fixes had each made the owner's answer come later, and kept that end.
Reading for other places where time or a lack stood in for an answer found six:
- An owner that was silent for `0.9 T` was passed over, though it might return.
- An owner's [sweep of its records](owners-check-answered-before-the-sweep.md) could outlast the round.
- An owner answered when it had *begun* its promotions. The node allowed them half a second to arrive.
- An owner answered a node that it took for dead, and had therefore promoted nothing on.
- The question could overtake the node's report of a copy.
- An owner without heap to record a last copy told its holder to evict that copy.

**Fix.** The round no longer decides whether a new copy may evict. Its beginning puts each owner's cache *in doubt*, and the store evicts nothing in doubt for a placement. Only an answer ends a doubt, so a wait that runs out costs room and never data.
An owner answers from a scan of its records, which replaces the counting of sweeps. It probes twice as many readers in each tick. A last copy that it cannot record stays, as a pushed one does. [The document](../../docs/durability.md#sparing-last-copies) has the rule.

**Not chosen.**
- Refusing every placement while any owner is unanswered. One cached kilobyte of a dead owner would stop all repairs on a full node for `--orphan-time`.
- Retaining the unanswered owner's copies. Readers would then get `StoreFull` for as long, behind a dead owner's cache.
- Waiting for the owner alone. A dead owner that had scattered its objects would keep repairs off every node that had read them. So the homes may answer in its place.

**Test.** `tests/cluster/durability/test_last_copies.py`, the `Gated` and `GatedBySilence` tests, `Repair.ACheckIs*` and `Declined.ALastCopyIsKeptByItsHolderAndNamedToSearches`.
`Gated.AnOwnerThatNeverAnswersOnlyDelaysARepair` demanded the eviction, and was replaced. Four tests of the owner's answer now confirm the promotions before they expect it.

**Cost.** Two messages, `CheckHome` and `HomeChecked`. A lease lists its objects' homes, at 4 bytes each. Each round costs an owner one scan of its records, and another each tick while the asker has last copies.
If an owner dies with one of its homes, its cache keeps repairs and drains out of that room until calls evict it, or `--orphan-time`.

**Review.** An independent tester ran 25 cases of killed, frozen and restarted homes and owners, against both versions. The old one lost copies in five, and this one in none. Two cases gave a put with two copies a new `StoreFull`:
- A home whose objects had all been freed did not answer for its dead owner, since it looked like one that had restarted. A node now remembers the owners that have freed all their primaries there.
- An owner and its home had both died, as in the loss of a rack. A put's further copy may now evict that cache if nothing else will do and the owner's node is down, as the put's first copy always could. `Place` and `Offer` say that they are for a put.

**A second review** found that a drain still lost 20 of 20 last copies, if their home had died while their owner was frozen. A doubt began only when some owner told of a loss, and the drained objects' owner had lost nothing. Datasets' drains always began one.
An owner that hears of a drain now warns its destinations as after a loss, at most once in a timeout, since each warning may cost a round. `test_a_drain_spares_last_copies_though_no_owner_has_told_of_the_loss` fails without that.
Restarted homes, and a dead home with a living owner, lost nothing.

**What it does not cover.** A call still evicts any cache, as promise 6c allows. In the second review's case a put with two copies, of an object or a dataset, evicted all 20 with its *second* copy: it begins no doubt, and a dataset's put heeds none.
A home that dies less than a timeout after a drain's warning is missed too. To begin a doubt whenever the view loses a member would narrow both. A silent owner's own node is taken to have the primaries that were put there. That is wrong only if the node was drained by force and kept running, or if its copy was damaged, and the other holder was then lost too.
