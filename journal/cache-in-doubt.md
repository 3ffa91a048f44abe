# Cache in doubt is never evicted, and only the owners that an eviction comes to are asked

2027-01-10. It stands, and supersedes [the earlier rules](durability.md#the-rules-for-cache-in-doubt).

## The problem
Version 2.1 ranked what needed room, and let three things evict a cached copy that might be its object's last: a reader or a first copy, a stopping node after 12 s, and a repair beside a node that refused connections.
Each rank had been chosen to save some other object, and an independent tester (a model) lost data with each. The first was not even among the known issues.

Any sign of a loss also began a *round*, which walked every owner and share with a copy on the node, and asked each. Every steward then probed all its holders and scanned its records.
At the target's 32,000 shares on each of 1,000 nodes, one broken link would cost a node 32,000 questions, and one crash the cluster 32 million.

## The options
| Option | Verdict |
|---|---|
| Delete the exceptions, and keep the rounds | Not built. The store counted doubted bytes for each owner, and that count errs high while copies are pinned. That only delayed a repair, but would give a reader a false `StoreFull` |
| Ask about single objects, a batch for each eviction | Not built. No answer could end an owner's doubt, so one loss would cost a round trip for every later eviction |
| Mark a copy when an eviction comes to it, and ask its owner then | Chosen |

## The decision
A loss raises one counter, and an owner's copies are in doubt while its own counter is behind. An eviction that comes to such a copy *shelters* it, which files it with the primaries.
All that already knows about primaries then does the right thing: spilling, unused datasets going first, a repair's refusal, `StoreFull`. So the two kinds of eviction, the three kinds of shelter and the three ranks of need are gone.
Questions and the return of copies to the cache take at most 4,096 steps in a millisecond, and a question counts as 16.

Readers now wait for answers, so three things had to become prompt:
- **An owner answered only when every holder had answered or was taken for dead.** After one silent crash, a reader with a full cache would have waited about `0.8 T`. The owner now answers after a tick, or at once if the view suspects those holders, with the objects that it cannot vouch for.
- **A node asked only once its owner had heard of all its copies,** and otherwise tried again after `T/5`. A busy reader nearly always has copies to report. It now says so in its question.
- **Holders were asked only after the owner had failed,** at `0.8 T`. They are now asked after `0.1 T`.

A sheltered copy is not spilled for the first `T/20`, and no call fails for one within `T/5`, both at most half a second a tick.

## What it costs
- The first eviction that comes to an owner after a loss waits for two round trips. With one object a share, that is every eviction until the cache has turned over, though one attempt asks about up to 4,096.
- A node that is cut off cannot evict jobs' cache, so its puts can raise `StoreFull` until the cut heals.
- The last copies of a worker whose node has crashed keep their room until that node restarts or is removed, or for `--orphan-time`. Its primaries always did.
- An offer that may go elsewhere is declined after a tick without an answer, where it waited up to `1.5 T`.

## Wrong guesses
- **That a call could be excused for a whole `T` while it waited for answers.** With a long `--timeout` and a short `--full-timeout`, it hung for ten minutes.
- **That the simulator would notice a message which no node handled.** The owners' new answer was missing from a list of kinds, and 1,700 seeds passed. A unit test found it.
- **That a sheltered copy is a primary in every respect.** A repair may promote a cached copy only if that leaves readers their room, and a sheltered one seemed to take none. So a reader's whole cache could become primaries in the moment after a crash, and its gets then failed. One run in about twenty of a test under load raised `StoreFull`, and reading found this.
