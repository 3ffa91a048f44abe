# Each reader got a private copy of a `memmap`, a `recarray` or records with a time

Status: fixed.

**How it showed.** An independent tester of the clients put `np.load(..., mmap_mode="r")`, the natural way to share an index. The values were right, but each `get_value` made a whole private copy (A10).

**Cause.** NumPy puts the bytes of its subclasses, and of types that have no buffer, inside the pickle. Only plain arrays of times were taken out.

**Fix.** A `memmap` or `recarray` is stored as a plain array with its type, and records with a time as opaque records with their `dtype`.

**Test.** `test_memmaps_and_records_are_read_in_place`.

**Cost.** These arrays now come back read-only, like all others.

**What was left alone.** Other subclasses of `ndarray` may have state that only their own pickling knows. They are read in place if they support protocol 5.

**Review.** A second tester compared 2,516 values with what pickle gives, and found nothing.
