# `locations` tells the user to remove a sound node

Status: fixed.

**Who found it.** The test suite. `test_locations_of_many_objects_waits_only_once` failed once, in a full run.

**How it showed.** The node that had written 300,000 objects was killed. `locations_many` raised in time, but its error named another node, which was sound.

**Cause.** By reading, since it did not show again. A call that gives up names the share's steward. If an heir has just taken over from the silent writer, that is the heir, which has had no time to answer.

**Fix.** The error names the writer if that is down or suspect, and the other node is neither absent nor overdue.

**Test.** That test. None forces the race.

**Cost.** None.
