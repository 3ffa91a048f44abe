# A destination got half its share some seconds after a one-way cut

Status: open.

**How it showed.** The promise check found it at 0709ec32, in the profile `shares` with seed 2980. From 3 s after a cut of its outgoing packets had healed, one destination received 9.5 MB in 7.2 s, and three others about 19 MB each (5b). No host was stalled.

**Cause.** Not traced. It resembles [an earlier bug](pushes-destination-starved-after-a-cut.md).

**Fix.** None yet, and none has been tried.

**Test.** `test_a_destination_gets_its_share_after_a_one_way_cut` is expected to fail, and is not run with the suite. A seed repeats the faults, but not their race with the traffic.

**Cost.** None.
