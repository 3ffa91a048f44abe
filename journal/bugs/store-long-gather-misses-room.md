# A long gather could wait for room that had already come
Status: fixed.
Reproducer: none; an independent review found it.

**How it showed.** On a simulated clock, the memory that a gather of 150,000 objects lacked was released while its failed attempt was being undone. The gather sat out its whole backoff, which is 20 s for 2 million objects, and meanwhile had others spilled or evicted for it. Nothing was lost.

**Cause.** Since [an attempt goes in steps](store-large-gather-has-long-passes.md), it says what it lacks several rounds after it has counted that. `Admission` added this to the room that there was by then, and waited for the sum.

**Fix.** The attempt takes off what others have released meanwhile. If that was enough, it is made again at once.

**Test.** `LongGathers.RoomThatComesWhileAnAttemptIsUndoneIsNotMissed`.

**Cost.** None.

**Review.** By reading only, an independent review looked for an underflow, a false `StoreFull` at the last try, and endless retries. It found none.
