# A get just after a crash can evict last copies

Status: fixed.

**Who found it.** The test of [a wider bug](store-readers-evicted-last-copies-before-spilling.md), in 4 of 48 runs on busy cores.

**How it shows.** The only primary of some objects is lost. A get that needs room at that moment evicts their cached copies, though the node could have spilled (6c).

**Cause.** Doubt began only with a round of questions to the owners. That is put off while another round is recent, the store is under a quarter full, or the node is overloaded. And a shelter was chosen only after the loop's requests had been tried.

**Fix.** The store knows of a loss from its first sign. Until the round begins, an eviction that could shelter a copy begins its owner's doubt by itself.
Beginning a round at each sign was rejected by reasoning: every reset could cost 1,000 questions, and void the answers on their way.

**Test.** The case of `test_a_get_just_after_a_crash_evicts_no_last_copy` lost copies in 24 of 266 runs on busy cores, and now in none of 511. `test_a_large_get_spills_the_last_copies_of_a_store_that_was_nearly_empty` needs no race.

**Cost.** After a reset, an overloaded node can spill up to twice its store's size of cache before it asks. This was not timed.

**What it does not cover.** A node that had no link to the holder, or whose holder vanishes silently, has its first sign [only when that is suspect](store-get-before-any-sign-of-a-loss-evicts.md).
