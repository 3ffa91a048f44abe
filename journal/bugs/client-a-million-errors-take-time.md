# When hundreds of gathers on one event loop fail together, the last hears of it late

Status: open.

**How it showed.** With their owner frozen and a timeout of 4 s, the first of 300 gathers of 4,000 objects failed after 3.7 s. The last failed 2.2 s later, which is 1.2 to 1.3 timeouts after it began.

**Cause.** The node's verdict is in time. But each gather's `results` has an exception for each object, and the loop's one thread makes 1.2 million of them, at under 2 µs each on a busy machine.

**Fix.** Making an exception no longer imports its module, which took the whole run from 1.55 timeouts to between 1.24 and 1.49. Turning off the collector changed little. What is left would need results that are made only when they are looked at, and `results` is documented as a list.

**Test.** `test_many_gathers_that_fail_together_all_hear_in_time`, which is expected to fail.

**Cost.** None.
