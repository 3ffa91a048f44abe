# One destination can get 1.4 times the share of another over a short stretch

Status: open.

**How it showed.** At the simulator's seed 530396, with no fault, one destination gained 6.4 MB and another 4.4 MB within the first 90 ms, on links of 190 MiB/s.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** `test_destinations_get_equal_shares_of_a_fast_link`, which is expected to fail.

**Cost.** None.
