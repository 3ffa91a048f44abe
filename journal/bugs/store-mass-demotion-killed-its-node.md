# A node that was full of second copies was killed when they were all demoted

Status: fixed.

**How it showed.** An independent tester of the core found it. A node with 100 MiB of heap held 750,000 second copies, and was paused until their owner had replaced them. A second after the thaw the kernel killed it, with the only copy of another object. The same came of an owner's pause after an interrupted drain of 1.1 million.

**Cause.** The node listed every demoted copy until it could ask about it, in vectors that doubled. At the end of a round it built a set of all that had been demoted meanwhile. Nothing asked the heap's budget.

**Fix.** `Retained` lists only a few steps of 131,072. Of any more it notes the owner, and finds them again in the store. A round notes only those of its own copies that are demoted again.

**Test.** `LongDemotions.*`. The tester's two cases pass. The second had already passed once [rounds had a bound](store-long-passes-after-a-cancelled-drain.md).

**Cost.** While over 131,072 copies stay unconfirmed, the node keeps searching its store for them, a step for each round.

**Failed attempts.** A smaller form of the case on real processes killed the old node in only one run of five, so the test measures the heap instead.

**After the rewrite of handovers.** 392d3606 moved the listing into `Handovers` and deleted these tests. When they were restored, two failed:

- Demoting 600,000 copies took 4.5 MiB of heap, against the test's limit of 3. A node in service now opens 4,096 handovers at a time instead of 16,384. A drain keeps the larger window. The cost in speed was not measured.
- While the owner named no witnesses, it was asked about only 78,000 of the 600,000. Unanswered copies went back into the list, which kept it too long for the search of the store to go on. They are now left to the search when the list is full.
