# A call sleeps for 50 ms though its reply has come

Status: fixed.

**How it showed.** On busy cores, the slowest of a few hundred local gets always took 50 to 53 ms, even in an empty store.

**Cause.** A caller spins for its reply, and unlocks the session each time that it yields. If the session's thread took the reply during the last yield, the caller went to sleep on an empty socket, until its first poll for signals.

**Fix.** The spin looks once more after its last yield.

**Test.** `Spinner.SeesWhatCameWhileItLastGaveWay`.

**Cost.** One poll for each spin that misses.
