# An input that is replaced and put back fails no run

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** During a run, an input is renamed aside, replaced, and put back. The command reads both versions, and its output is saved with status 0 (10f).

**Cause.** The rename takes the mount away from that name. The last check forgives the changed ctime, since the bytes match again.

**What was tried.** No fix was built.

**Test.** `test_a_run_that_read_a_replaced_master_fails`, expected to fail.
