# A lease did not run out while its machine was suspended

Status: fixed.

**How it showed.** Found by reading. After waking, a node served cached copies of objects that had been freed meanwhile, or whose owner had died.

**Cause.** Leases went by `std::chrono::steady_clock`, which stops during a suspension.

**Fix.** Nodes and workers go by `CLOCK_BOOTTIME`, which does not.

**Test.** `test_a_lease_runs_out_while_the_machine_is_suspended`, which hides a pause from the monotonic clock.

**Cost.** A call's `timeout` also runs during a suspension. A hypervisor that hides a pause from every clock of its guest is beyond this fix.

**Review.** An independent review reran the test, and read how leases use the clock. It found nothing.
