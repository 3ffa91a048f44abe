# Writable values shared their writes, or were read-only

Status: fixed.
Reproducer: `client_writable_values_share_their_writes`, `client_writable_value_is_read_only`

**How it showed.** A second `values.loads(view, writable=True)` had the writes that were made to the first. An array that was read-only when it was put came back read-only even with `writable=True`.

**Cause.** A `View` has one copy-on-write mapping, and every value got that. Pickle marks a read-only buffer as such in its stream.

**Fix.** Each writable value has a `View::clone()` of its own. The pickler is shown a writable stand-in for an array's read-only buffer. A broadcast array is expanded when it is loaded as writable.

**Test.** `test_writable_values_from_one_view_are_apart`, `test_an_array_that_was_read_only_can_be_got_writable`.

**Cost.** A mapping for each writable value. Format: the pickle of a broadcast array names a function of `plasmid.values`.

**Review.** An independent review checked writable values in forked children while their parent freed and reused the room, and found nothing.
