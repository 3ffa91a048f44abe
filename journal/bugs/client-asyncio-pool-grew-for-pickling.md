# An AsyncStore pickled hundreds of values at once

Status: fixed.

**How it showed.** After [its pools were allowed to grow](client-asyncio-threads.md), 600 `put_value` calls of one list took 306 threads and 1,684 MB. Version 1.0 took 17 threads and 90 MB. The store had room throughout.

**Cause.** Any call that had run for 40 ms counted as waiting. More threads made each pickling slower, which added still more threads.

**Fix.** Only time inside a blocking call of the client counts, and not the wait for the GIL after it.

**Test.** `test_values_that_are_slow_to_pickle_take_turns`.

**Cost.** None. A value that does wait for room keeps its pickle meanwhile, apart from its arrays, which are not copied.
