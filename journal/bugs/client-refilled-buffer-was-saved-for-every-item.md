# An iterator that refilled one buffer had its last bytes saved for every item

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `put_many`, `put_joined` or `scatter` was given a generator that called `readinto` on one buffer. Every object had the last chunk's bytes, with no error.

**Cause.** The call takes all the items before it copies any.

**Fix.** Each item of an iterator is hashed as it is given, and again after the last. If one has changed, the call raises `InvalidArgument` and saves nothing. `bytes`, and the items of a list, a tuple, a dict or an array, are not hashed.

**Not built.** To copy each item would save the right bytes. But a generator of slices of a mapped file would then need all of that file in private memory.

**Test.** `test_an_iterator_that_refills_one_buffer_is_refused`.

**Cost.** Two more passes over such items. A list avoids them.

**What failed.** The first fix, 9a988436, let go of the GIL for each item of 1 MiB. An independent tester (a model) showed that 512 of those then took 3 to 5 s beside a busy thread, in place of 0.1.
