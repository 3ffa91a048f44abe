# An error that had been handled kept views pinned

Status: fixed.

**How it showed.** An independent tester of the clients found it. ProxyStore's `get_batch` raised `OwnerDied` for one of its keys. The program caught that and evicted the other, and its next put raised `StoreFull`, though it held no view. Failed `asyncio` calls kept their callers' views in the same way.

**Cause.** Each raised an error that its own frame could reach. The traceback then made a cycle, which held the frames and their views until the collector ran. A put that waits for room allocates nothing, so it never ran.

**Fix.** The connector and `AsyncStore` raise a copy that nothing else refers to. The connector also drops the other views first, since its caller cannot get at them.

**Test.** `test_error_cycles.py`, with the collector off.

**Cost.** None.
