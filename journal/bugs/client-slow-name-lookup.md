# A slow look-up of a node's name ignored timeout and Ctrl-C

Status: fixed.

**How it showed.** With a name server that does not answer, `scatter` outlasted its `timeout`, and `push` could not be interrupted. `locations` held the GIL meanwhile.

**Cause.** The caller called `getaddrinfo` itself, under a lock that every other name needed.

**Fix.** `Names` runs each look-up on a thread of its own, for which callers wait as for any call. A scatter's look-ups count against its timeout. `locations` gives an address in digits if its name cannot be found in time.

**Test.** `test_a_slow_look_up_of_a_name_heeds_timeout_and_ctrl_c`.

**Cost.** A short-lived thread for the first use of each name that is not in digits.

**Review.** An independent review only ran the test again.
