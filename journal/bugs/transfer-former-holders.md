# A search did work in proportion to the square of an object's former holders

Status: fixed.
Reproducer: `scale_get_crawls_after_its_former_readers_restart`

**How it showed.** After 200 readers of a list had restarted, a get of that list kept its node busy for minutes.

**Cause.** The owner went on naming restarted nodes. A search asked them eight at a time, fetched the list again after each denial, and then repeated its question to all who had said no.

**Fix.** At a lookup the owner probes the nodes whose links it has lost, and no longer names one that it knows to have no copy. A search drops the reserves that a new list omits, doubles its candidates at each step, takes a step only when a whole wave has answered, and does not repeat a question that was just denied.

**Test.** `LargeSearches.EachFormerHolderIsAskedOnlyAFewTimes`, `Owner.FindsOutAtALookupThatACacheHasRestartedAndNamesItNoMore`.

**Cost.** After a lookup, an owner goes on probing a dead node that held only cached copies, as it does one that held a primary.

**Wrong guesses.** That the reader alone could mend it. With linear work, 8,000 objects with 200 former holders still made 1.6 million questions and took two timeouts of 3 s.

**Review.** An independent review read the calling up and dismissal of reserves, and found nothing.
