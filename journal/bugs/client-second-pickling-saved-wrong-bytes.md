# A value that was pickled twice was saved with the wrong bytes

Status: fixed.

**Who found it.** An independent tester (a model), in [the fix for refilled buffers](client-values-came-back-changed.md).

**How it showed.** Five objects each pickled themselves by reading the next 10 MiB of a stream into one buffer. Parts 5 to 9 were saved in place of 0 to 4, with no error.

**Cause.** To spare memory, 347ab957 copied only 16 MiB of such buffers, hashed the rest, and pickled the value again if one had changed. The wrong guess was that pickling can be repeated.

**Fix.** A value is pickled once, and all such buffers are copied. The budget and the hashes are gone. Named tuples and dataclasses, for whose sake they were added, still need no copy: a pickling method is now judged by the module that defines it, and not by the class that has it.

**Test.** `test_a_value_is_pickled_only_once` and `test_what_the_standard_library_pickles_is_not_copied_by_its_writer`.

**Cost.** While a value with several objects that pickle themselves is put, the buffers between the first and the last take their size in private memory, as in `pickle.dumps`.

**Not built.** To raise when a hash differs would spare that memory, but refuse values that pickle takes.
