# A busy catalog hung up on healthy nodes, and starved some

Status: fixed.

**Who found it.** An independent tester (a model), with no fault.

**How it showed.** While 3,200 workers listed a job's keys, the catalog answered 1,400 calls a second. Yet thousands of calls raised `NodeUnreachable`, and some nodes were served twenty times as often as others.

**Cause.** Once a round's replies passed 64 MiB, the catalog dismissed every node that sent a request. The node connected again, repeated all its requests with its ping behind them, and could be dismissed again before that was read.

**Fix.** At its bound the catalog holds requests, takes the nodes in turn, and answers pings at once. The bound now includes what its sockets have not taken, and one node's share is 1 MiB. See [long answers](../long-answers.md).

**Test.** `Spine.AnOverloadedCatalogHangsUpOnNobodyAndAnswersInTheEnd` and `Spine.ANodeThatReadsSlowlyHoldsUpOnlyItsOwnRequests`.

**Cost.** A round is at most about 16 MiB, where it was 64.
