# A rolling restart left both copies of objects in one rack for good

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Two racks of three nodes were 57% full. After a rolling restart, 54 of a job's 288 objects had both copies in one rack, and its loss lost them, though the other rack had room (6e, J7).

**Cause.** While one node was away, the rest of its rack declined copies beyond three quarters of their stores, so those went to the other rack. Only [datasets](datasets-primaries-stayed-in-one-rack.md) moved apart again. Objects did not, so that a rack's return would move no results that are about to be freed.

**Fix.** All primaries that share a rack move apart once another is up and has room. The rule for datasets alone is gone.
To have a drain fill the right rack to the brim was rejected by reasoning. It would fail that rack's readers, and would mend neither fuller stores nor a crash.

**Test.** `test_copies_that_had_to_share_a_rack_move_apart`.

**Cost.** When a rack returns empty, one copy of each object that lacks it crosses to it, behind readers, and [can crowd its first node](owners-first-node-of-a-rack-is-filled.md). While the other racks are full, such objects are offered to them again every `T`. In one run with about 275,000 of them, their steward's node used 7% of a core.

**What the fix uncovered.** The simulator then showed a livelock beside a full rack, which datasets already had. A node that refused was sent a `Demote`, its report of having no copy counted as news, and it was asked again at once.
Reports no longer wake an object that only shares a rack (`SharedRack.OneThatIsFullIsAskedOnlyNowAndThen`).
