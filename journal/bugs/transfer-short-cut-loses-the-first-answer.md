# On a long path, a short cut that lost the first answer of a dial gave an error

Status: fixed.

**How it showed.** An independent tester found it. The round trip is `T/10`, where `T` is a `--timeout` of 4 s. A cut of `0.45 T` that began 1.1 to 1.4 round trips into the first get gave `OwnerDied` for a healthy owner, in 8 of 8 runs. With cuts of `0.48 T` it also showed from 0.75 round trips on.

**Cause.** The cut loses the `Hello` or its answer, and can last until tick 13. A hedge of the second dial leaves within a tick of that, opens at tick 16, and has its answer at tick 18. That is just when the owner fails, and only an answer [gave more time](transfer-short-cut-on-a-long-path.md).

**Fix.** If a dial on a long path opens when a proof is 12 to 15 ticks overdue, the node's parties get the two ticks that a long path may always add. The answer comes within those, and gives the rest. A frozen node's kernel accepts the second dial at tick 12, so it gains nothing.
Cuts of `0.48 T` that began at nine moments of a first get then gave no error, against four before.

**Test.** `test_a_short_cut_that_loses_the_first_answer_gives_no_error`, `FirstDial.ACutThatLosesTheFirstAnswerLeavesTimeForTheNext`, and two more in `FirstDial` that bound the time.

**Cost.** A far node that is frozen, and whose dial is also cut, is reported after 20 ticks instead of 18. That leaves no margin within `T`.

**Wrong guesses.** That any time for a kernel's word must make the error late for a frozen node, and that hedges would have to go on after the `Hello`.
