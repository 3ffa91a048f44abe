# A gather's later slices each began a search of their own

Status: fixed, but for the case under "What is left".

**Who found it.** The simulator, where it was the most common of [the rare failures](jobs-rare-seeds-fail.md). It allows as few as six open reads. A real node allows 262,144, or what its heap has room for.

**How it showed.** `ObjectLost` for a job's objects came late, if the gather had more of them than places for reads.

**Cause.** A slice opens only when an earlier one has failed, which may be after `0.9 T`. Its searches then start from nothing, and three things could hold them up.
1. Each needed a roll call of its own, and a steward makes one in a tick.
2. The steward named every member that had missed its latest call, even one that had answered the call for this object. A node that had failed meanwhile, and never held the object, then got a whole timeout.
3. So did a home or a steward that had failed meanwhile.

**Fix.** The gather's lookout asks the steward about all the objects whose two holders are of no help, so they share the first calls, and it probes the members that are named. The steward names none that has answered the object's own call.
An object that the call has lost fails its later entries at once, for up to 256 objects.

**Test.** `LaterSlice.*`, `Heirs.NameNoMemberThatFellSilentAfterItHadAnsweredTheObjectsCall`.

**Cost.** One more question for each such object, at each of the lookout's passes.

**What is left.** The third cause, for an object that no earlier slice had. The lookout would have to give verdicts on jobs' objects, and so repeat all of a search, with its questions to all members. That was not built, since a mistake there is a false loss.

**Wrong guess.** That the first two changes would mend the seed that was traced. They shifted it onto the third cause.
