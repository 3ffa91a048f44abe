# A drain's pauses grew with the square of its objects

Status: fixed.

**How it showed.** Found by reading the code. The command paused between polls for 2 µs for each object that was left, but a poll handles only 131,072. With 10 million objects that adds up to 13 minutes, and a pause of 20 s makes the drain lapse at the default `--timeout`. The node's loop was not held up.

**Cause.** The pause dated from when each poll listed every object.

**Fix.** The pause counts at most the objects of one poll, which makes 0.28 s.

**Test.** `DrainPause.StopsGrowingWithTheObjectsThatAreLeft`.

**Cost.** None.
