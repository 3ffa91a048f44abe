# A node that was full of second copies was killed when they were all demoted

Status: fixed.

**How it showed.** An independent tester of the core found it. A node with 100 MiB of heap held 750,000 second copies, and was paused until their owner had replaced them. A second after the thaw the kernel killed it, with the only copy of another object. The same came of an owner's pause after an interrupted drain of 1.1 million.

**Cause.** The node listed every demoted copy until it could ask about it, in vectors that doubled. At the end of a round it built a set of all that had been demoted meanwhile. Nothing asked the heap's budget.

**Fix.** `Retained` lists only a few steps of 131,072. Of any more it notes the owner, and finds them again in the store. A round notes only those of its own copies that are demoted again.

**Test.** `LongDemotions.TakeNoHeapForEachCopy`, and `ManyRetained.*`. The tester's two cases pass. The second had already passed once [rounds had a bound](store-long-passes-after-a-cancelled-drain.md).

**Cost.** While over 131,072 copies stay unconfirmed, the node keeps searching its store for them, a step for each round.

**Failed attempts.** A smaller form of the case on real processes killed the old node in only one run of five, so the test measures the heap instead.
