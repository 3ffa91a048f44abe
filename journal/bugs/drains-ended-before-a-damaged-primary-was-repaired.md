# A drain did not wait for the repair of a primary that it found damaged

Status: fixed.

**Who found it.** It was a known issue.

**How it showed.** The drain succeeded while the object had one copy too few.

**Cause.** The damaged copy was dropped, and its handover with it.

**Fix.** `DamagedPrimaries` asks the owner until it names enough primaries. It stops if the object is lost, or the owner is silent for a timeout.

**Test.** `test_a_drain_waits_for_the_repair_of_a_primary_that_it_finds_damaged`.

**Cost.** A lost object delays a drain by four ticks.
