# A get raised `ObjectLost` after the last holder was back from retirement

Status: fixed.

**Who found it.** An independent tester (a model), in the simulator's seeds 17000002446 and 17000002916 at 7203773b.

**How it showed.** The only holder had been cut off for longer than `--retire-after`. A get began just after the cut healed. The holder was back in the reader's view 0.1 s later, and reported its copy to the steward. The get raised 0.2 s after that, and never asked it.

**Cause.** A steward names the members that are down, so that the reader can try them, but not those that are retired. Its list was then final, and a search asks for a new one only every four ticks. All its candidates were down, so its verdict came sooner.

**Fix.** No list is final that was asked for before the latest member became present. That costs one more question for each open search when a node joins or returns.
A holder that is still in no view when the verdict is due cannot be known, and promise 12j says so.

**Test.** `SlowHolders.NoListIsFinalThatIsOlderThanTheLatestMember`.
