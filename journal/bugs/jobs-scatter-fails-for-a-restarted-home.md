# A scatter failed if a home restarted before the second copy

Status: fixed.

**Who found it.** An independent tester (a model), with the promise check's profile `detached`.

**How it showed.** A scatter with `detached=True` and `copies=2` raised `NodeUnreachable`, "it no longer has a copy", though enough nodes were sound. That broke promise 6a. It took a home that stored its object, crashed, and was back before it would count as late: in 0.4 s, that time. Nothing that was saved was lost.

**Cause.** The call begins again when a home falls silent before its objects have their further copies. `Scatter::has_lost_a_home` looks only for silence. A scatter into a made job passed the same steps, probably since its homes make the further copies as the objects arrive.

**Fix.** A job's put or scatter also begins again when the request for further copies finds that an object has no copy. The caller still has the bytes.

**Rejected.** To have `has_lost_a_home` compare lives. The steward can hear of the restart before the view does, and then fails the request first. It would also miss a home that drops an uncommitted copy in a long call.

**Test.** `test_a_scatter_outlasts_the_restart_of_a_home_that_had_its_object` failed three times of three before, and passed six of six after.

**Cost.** The whole call is repeated, as after a silence, at most 16 times.
