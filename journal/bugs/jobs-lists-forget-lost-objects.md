# `refs` and `jobs` leave out lost objects once the node that put them has ended

Status: fixed by [the catalog's record of shares](../whole-lists.md). `test_a_lost_object_is_listed_after_its_founder_has_restarted` and `test_three_of_six_crash_and_are_removed` pass. The rest of this entry describes version 2.

**Who found it.** An independent tester (a model).

**How it shows.** An object has lost its last copy, and is listed. The node that put it then crashes or restarts, and the object is no longer listed or counted, with no error. That breaks promise 11i.

**Cause.** An heir builds its directory from the holders' reports, and a lost object has no holder.

**What was tried.** No fix was built. If the founder was the only holder, its crash takes every trace, so no fix is possible unless each put with one copy also writes to a second node.
For an object that was lost earlier, the steward could copy its record to the recorders of frees. That would also take each record whose only holder is merely silent, which can be millions at every pause, and the first case would remain.
