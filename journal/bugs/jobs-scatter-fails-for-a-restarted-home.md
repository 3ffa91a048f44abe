# A scatter fails if a home restarts before the second copy

Status: open.

**Who found it.** An independent tester (a model), with the promise check's profile `detached`.

**How it shows.** A scatter with `detached=True` and `copies=2` raises `NodeUnreachable`, "it no longer has a copy", though enough nodes are sound. That breaks promise 6a. It takes a home that stores its object, crashes, and is back before it would count as late: in 0.4 s, that time. Nothing that was saved is lost, and the call can be repeated.

**Cause.** The call begins again when a home falls silent before its objects have their further copies. `Scatter::has_lost_a_home` looks only for silence, and not for a new life. That is from reading the code.

**What was tried.** No fix. A scatter into a made job passed the same steps, twice.

**Test.** `test_a_scatter_outlasts_the_restart_of_a_home_that_had_its_object`, expected to fail.
