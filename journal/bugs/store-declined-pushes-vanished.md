# Pushed detached objects were evicted at once if their owner had used half its heap
Status: fixed.
Reproducer: none; an independent review of [declined copies](store-holders-of-detached-objects-take-heap-unasked.md) found it.

**How it showed.** Small detached objects were pushed to a second node and then a third. Each `wait` succeeded, but moments later the third node had none of them, though its store was empty. That defeats A5 and 5a.

**Cause.** The owner declined to record the third holder, and a declined copy is evicted once its readers have it. A pushed copy's readers have yet to come.

**Fix.** A declined copy that was pushed stays, like other cache. Its holder reports it again every `0.4 T`, until the owner records it or says that it is freed. So 3b and 4c hold, and the owner still keeps nothing for it.

**Test.** `test_pushed_copies_that_their_owner_declines_stay_until_they_are_freed`. The simulator no longer excuses the eviction of such a copy.

**Cost.** While the owner is short of heap, each such copy costs an entry in a report every `0.4 T`, and 8 bytes on its holder. `locations` does not list it, and it outlasts a free by up to `0.4 T`.

**Review.** An independent review found on real nodes that [a drain of such copies' holder got their owner killed](store-drain-of-declined-pushes-killed-their-owner.md).
On a simulated clock, such a copy is not served once its owner's word has run out, and a get then learns of the free (`Declined.APushedCopyIsNotShownOnceItsOwnerHasBeenSilentOrHasFreedIt`).
By reading, the simulator's rule only became stricter. Also by reading, and not tried: a holder reports its newest changes first, so older ones wait while it has more declined copies than it can report in `0.4 T`.
