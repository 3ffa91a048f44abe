# A push or a drain of millions of objects could make its node seem dead, if the timeout was short
Status: fixed.
Reproducer: none; it was found by timing the rounds of the loop.

**How it showed.** For 2 million objects, in processor time on a busy machine: one `push` stopped its node for 0.3 to 0.5 s at its start and 0.2 to 0.3 s at its end, and a drain for up to 0.27 s at each poll and at its end. That is harmless at the default timeout, but not at one of under a second. Nothing was lost.

**Cause.** These were one pass each over all the objects, as [a gather's were](store-large-gather-has-long-passes.md).

**Fix.**
- A long push enters its queue, and is answered, in steps of 32,768 objects. It has its place in the order at once, since later pushes to that destination enter behind it.
- A drain's lists are still made at one moment, but of numbers only, without a look at the copies. So they may name too much, never too little. Each poll sifts a part of the list of primaries, and "none is left" rests on a list that the same poll has made.
- A drain that has succeeded lets go of 131,072 copies in a tick. After a cancel, a new drain, or an owner's wish to promote a copy, the rest stay retained and are asked about anew.

The longest round of such a drain, and of such a push, its cancel or its failure, is now 0.08 s. [Three rarer passes](store-long-passes-after-a-cancelled-drain.md) were fixed later.

**Test.** `LongPushes.*`, `LongDrains.*`, and with `make soak`, `test_a_push_of_millions_never_stops_its_node_for_long`.

**Cost.** A draining node takes 8 bytes for each copy while it hands over its primaries, as it does afterwards. With over 131,072 copies, the number of objects that a drain reports as left may at first include cached ones, and sifting those takes some seconds for each million.

**Wrong guesses.** Fetching the copies into cache ahead of a walk only halved a drain's polls.

**Review.** An independent review ran 1,000 random scripts against each half, on a simulated clock. Drains, with a step of 2, met copies that came, went and were promoted, answers that were held or reordered, resets, cancels and second drains. The steps broke nothing, but [an older gap](owners-drain-ignored-news-of-a-last-copy.md) showed. Pushes, with a step of 4, met cancels and dying workers, and kept their order and their answers. By reading, the sifting takes time that grows with the square of the number of copies, since the command pauses by the count that is left. [That is fixed](owners-drain-paused-by-the-square.md).
