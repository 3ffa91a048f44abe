# A drain sent objects twice, and the extra copy could evict a last one

Status: fixed.

**Who found it.** The simulator, with seed 18000500486. An independent tester (a model) had seen the extra copies on a capped link.

**How it showed.** Just after a taker had stored three objects, their steward ordered them to another node, which evicted two last copies for them.

**Cause.** The draining node reported its demoted copy before the taker's report arrived, so the steward saw no primary.

**Fix.** The draining node holds that report back for up to 250 ms.

**Test.** `test_a_drain_sends_each_of_a_jobs_objects_once`.

**Cost.** None. A report that is later still costs an extra copy.
