# A get raised `ObjectLost` after the last holder was back from retirement

Status: fixed.

**Who found it.** An independent tester (a model), in the simulator's seeds 17000002446 and 17000002916 at 7203773b.

**How it showed.** The only holder had been cut off for longer than `--retire-after`. A get began just after the cut healed. The holder was back in the reader's view 0.1 s later, and reported its copy to the steward. The get raised 0.2 s after that, and never asked it.

**Cause.** A steward names the members that are down, so that the reader can try them, but not those that are retired. Its list was then final, and a search asks for a new one only every four ticks. All its candidates were down, so its verdict came sooner.

**Fix.** No list is final that was asked for before the latest member became present. That costs one more question for each open search when a node joins or returns.
A holder that is still in no view when the verdict is due cannot be known, and promise 12j says so.

Seed 17000000189 then showed the same stale list without a new member. A put of a key's own bytes restored a lost object 3 ms after a get had begun, and the get raised three ticks later.
So in the last four ticks before a verdict, a search now asks the steward at each. One question just before it did not do, since a deadline can jump.

**Test.** `SlowHolders.NoListIsFinalThatIsOlderThanTheLatestMember`.
