# A put with copies hung at a full node beside a bad link

Status: fixed.

**Found by** the simulator, in seeds 17000003182, 20000006720, 20000009556 and 16000012176.

**How it showed.** The full node said `Waiting` for ever.

**Cause.** Each doubt about cached copies took the offer out of the line for room, and it came back with a new clock. A lasting partial cut brought a doubt within each `--full-timeout`.

**Fix.** An offer that lacks bytes stays in line. One that lacks only heap or holes still leaves it.

**Test.** `Gated.ACopyThatCannotFitIsRefusedInTimeThoughOneDoubtFollowsAnother`.

**Cost.** None.

**Wrong guesses.** That the drain in the first seed mattered, and that the end of a doubt counted as released memory.
