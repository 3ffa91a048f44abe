# `locations` gave an empty list just after the only holder had returned

Status: fixed.

**How it showed.** `test_locations_raises_only_for_the_objects_that_a_paused_node_may_have` failed once in four runs of the suite, on a loaded machine. The call gave `[]` and no error, which says that the object is lost.

**Cause.** Two nodes shared one verdict. The steward named no holder, by *its* knowledge, in which the holder was down. The caller's node then asked whether any member was silent, by *its own* view, in which the holder was back. There were two ways to get there:

| Steward | Why it was behind | Shown by |
|---|---|---|
| The heir of a founder that has thawed | Its answer was on its way when the gossip came | 2 of 300 seeds of `job-ambush`, once that had a script for it. Not in 8 thaws of real nodes, with 60 threads asking |
| A founder, whose object is on another node | Its directory takes a holder back only after a probe, and so later than the view | 1 of 8 thaws of real nodes, in which all 20 threads on that node got `[]` |

**Wrong guess.** We suspected the heirs that take over at *suspect*, and stewards that sleep. Neither is needed. The race is as old as the check for silent members.

**Fix.** No list is empty until every member that is present in the caller's view has said that it has no copy, and the steward has been asked again. A holder that says otherwise is named. A member that does not answer makes the call raise, and the error names it.

| Option | Why, or why not |
|---|---|
| Put the digest of the steward's members in its answer, as a page of `refs` has | It misses the second way, in which the views agree. It would need the pages' other rules too, and gives an error where the holder could have answered |
| Distrust answers to questions from before the view last grew | It misses the second way as well |
| **Ask the members** | No message changes, since `Seek` has a receipt already |

**Cost.** A batch with a lost object costs a message to and from each member, and two more round trips. Other batches cost nothing more.

**The other calls.**
- `refs` compares the two nodes' members, and a page gives no verdict while its directory has a holder down that the view has up.
- `lookup` and `keys` ask only the catalog.
- A `get` is told of the members that its steward has down, and asks them itself. That had a gap. Among 16 members or more, the roster follows the view after 50 µs for each member. A member that had come back in that time was in neither the roll nor that list, so a get could raise `ObjectLost` after the pause was over. This was found by reading. The list now follows the roster too.

**Why the simulator missed it.** It skipped every `locations` whose founder had been away, and could not tell an empty list from an error. It now fails on any empty list for an object of which a member has a copy.

**Tests.** `OnlyHolder.IsNamedThoughItsHeirsAnswerIsFromBeforeItsReturn`, `OnlyHolder.MayBeAnyMemberThatTheCallerCannotReach`, `Heirs.AVerdictNamesAMemberThatHasOnlyJustComeBack`, and the ambush `only_holder_returns`.
