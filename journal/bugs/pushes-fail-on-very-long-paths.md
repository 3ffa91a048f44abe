# On very long paths, pushes get false and late errors

Status: open.

**Who found it.** The simulator's kind `far`, in which a round trip takes from `T/40` to `T/5`.

**How it shows.** At f3d78f63, 8 of its first 400 seeds fail. In 8000000225 and 8000000286 a push raises `NodeUnreachable` without cause (2b). In the other six, such as 8000000003, a push's error is late (3c).

**Cause.** These seeds were not traced. In earlier ones, most late errors came from [a delayed offer](pushes-delayed-offer-restarts-the-timeout.md), and false ones needed a round trip of `0.07 T` or more.

**What was tried.** No fix was built. A longer `--timeout` avoids it.

**Test.** `test_very_long_paths_give_no_false_or_late_error`, expected to fail.
