# Thousands of asyncio frees heard late of a silent owner

Status: fixed.

**How it showed.** With the owner's node frozen, the last of 2,000 frees failed after 1.27 timeouts, and the last of 10,000 after 3.2.

**Cause.** Each free needed a thread, and its timeout began only once it had one.

**Fix.** A free is sent at once and waits without a thread, as a get does. `Client::start_free` is the means.

**Test.** `test_frees_beyond_any_number_of_threads_hear_of_a_silent_owner_in_time`.

**Cost.** An iterable of refs is now gone through on the event loop.
