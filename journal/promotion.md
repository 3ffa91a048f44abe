# A promotion that lost data

## The problem
With full stores, the [fault test](fault-test.md) had five gets fail although the object had one copy and its home was sound.
In the clearest record the owner's process was frozen for two timeouts. Three seconds after the thaw the object was in the spill file
of a node that was never its home, where the test flipped a bit, and the home said that it had no copy.

The way there, from reading the code:
1. An owner that thaws doubts the holders of its replicated objects, since they may have given up on it. Doubt is kept for each
   node, so it falls on the objects with one copy there too.
2. A repair would ask the home to confirm first. But a node that was lately full is *shunned*, and shunned copies were not promoted.
3. So another node got the primary, the home was demoted, and being full it evicted its copy.

Each step kept one primary, so no invariant broke, and the simulator saw nothing. A second hole turned up while reading: a cached
copy was promoted unchecked. One flipped bit in anybody's cache, and then a drain of the home, lost the object.

Two tests were written first, and both failed: a home that is frozen and thawed was demoted, and a drain onto a damaged
cached copy ended in `ObjectCorrupt`.

## Options
| | |
|---|---|
| Do not doubt objects with one copy | Cures this path only. A home that is cut off for a timeout is still demoted |
| Never promote for silence alone | A dead machine is silent too, and its objects' cached copies would be evicted |
| Never demote what was only silent | Every pause leaves a primary too many, until the object is freed |
| **The home is demoted only on its own word** | One bit in each location. What stood in is demoted when the home confirms again |

The last is the rule that the rest of the system has: only proof destroys data. It also keeps the ref's hint true, and the data where the
user put it. Besides, a cached copy is now hashed again before it is confirmed, 4 MiB at a time.

**A wrong guess:** one of the five gets had nothing to do with promotion. Its own copy was damaged twice during one `verify`.

## A disk that fails under a local reader
Such a reader got `ObjectLost` even when another holder was up, because a node has one copy of an object and the unreadable one was in
the way. It cannot be dropped, since the disk may recover. Nor can its room be fetched into, since a read that hangs may still write there.
So a new copy takes its place in the table, and the old storage comes back if the fetch fails. The simulator found the flaw in
the first version within 5,000 seeds: a report made during that fetch said "gone", and the copy that came back was never freed.

## Wrong guesses in the fixes
- **That any refusal but silence is the home's own word.** Its question can also time out behind other offers. That demoted a sound home in
  3 seeds of 100,000, so only a drain, a failed disk or a quota now counts.
- **That the fetch around a failed disk was done once its tests passed.** The home then has only a part, like its readers, and all of them
  waited for each other: 1 round of 13 of the fault test with `--bad-disks`, and none of 32 since. The first cure took a silent relay's old word
  for a denial, which gave a false `ObjectLost`; a review caught that. [Bugs found](bugs-found.md) has the hang.
