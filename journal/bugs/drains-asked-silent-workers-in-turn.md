# A drain waited for each silent worker in turn

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** With six suspended workers, an unforced `plasmid drain` refused only after 5.4 timeouts.

**Cause.** It asked one worker after another what each owns.

**Fix.** It asks all at once.

**Test.** `test_silent_workers_cost_a_drain_one_timeout_together`.

**Cost.** None.
