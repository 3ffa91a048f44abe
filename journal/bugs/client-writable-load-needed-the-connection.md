# A valid view could not be loaded as writable after `close()` or in a forked child

Status: fixed.

**How it showed.** An independent tester of the clients called `values.loads(view, writable=True)` in a `multiprocessing.Pool`, and after leaving `with store:`. Both raised `NodeUnreachable`, though the read-only load worked (1d).

**Cause.** A copy-on-write mapping needs the store's file, and `View::copy_on_write` gave up if the connection had ended or was inherited.

**Fix.** It then copies the view, as it already did for a process that is short of mappings.

**Test.** `test_a_view_can_be_loaded_as_writable_without_its_connection`.

**Cost.** Such a value is a whole copy in private memory.

**Review.** A second tester raced 14,400 loads with closes, kills and forks, and found nothing.
