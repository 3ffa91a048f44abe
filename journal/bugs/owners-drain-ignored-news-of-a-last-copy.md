# A drain could succeed, and let go of a copy, just after hearing that it was the last
Status: fixed.
Reproducer: none; an independent review found it.

**How it showed.** On a simulated clock, an owner confirmed that an object was saved elsewhere. It then asked the draining node to promote its copy, as it does when no other primary is left. The drain still reported success, and made that copy evictable. So it did with a cached copy that had come after the last question, and that no answer covered. A node that was drained already let go in the same way, if the request came while one of its rounds was open.

**Cause.** The request retained the copy, but left the earlier answers standing. Only a request that came after the success was heeded. The gap lasts for up to twice the limit on a round, and that limit grows with the number of copies.

**Fix.** A round counts only if no copy has been retained as a last one since it began. Requests for copies that are not here do not count, nor do the retries of an owner on the draining node, since no drain waits for that owner.

**Test.** `LastCopies.*`. Three fail without the fix, and two guard against a drain that is held up for nothing.

**Cost.** One more round after such a request.
