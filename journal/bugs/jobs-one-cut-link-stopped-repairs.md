# One cut link kept a lost copy from being made again

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** The link between a crashed node's heir and the surviving holder was cut. The object had one copy `10 T` later, and a second crash lost it.

**Cause.** Only the steward repairs, and the view had both ends up. An heir never got the holder's report. A founder or a worker knew of the copy, but copied only from holders that it reached itself.

**Fix.** A holder whose first report an heir leaves unanswered for `T` acts in its place, as holders of datasets did, and demotes no other node's copy. An owner that has taken a holder for dead for `T`, while the view has it up, has another node copy from it.

**Test.** The two tests of crashes in `test_repairs_beside_faults.py`, `Heirs.AHolderThatNoHeirHearsCallsTheRollItself` and `Repair.ASurvivorThatOnlyTheOwnerCannotReachIsCopiedByAnotherNode`.

**Cost.** Each holder that is cut from an heir keeps that share's directory, and surplus copies stay until the heal. Neither was measured.

**Rejected, by reasoning.** If holders acted for any silent steward, a cut between two racks would give each living founder's share forty stewards.
