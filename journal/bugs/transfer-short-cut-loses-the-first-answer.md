# On a long path, a short cut that loses the first answer of a dial gives an error

Status: open.

**How it showed.** An independent tester found it. The round trip is `T/10`, where `T` is a `--timeout` of 4 s. A cut of `0.45 T` that began 1.1 to 1.4 round trips into the first get gave `OwnerDied` for a healthy owner, in 8 of 8 runs. Cuts that began at 0.8, or at 1.7 to 3.7 round trips, gave none, nor did any with a `T` of 2 s.

**Cause.** Probably this. The cut loses the answer to the `Hello`. A dial that has spoken gets no hedges, so it waits for TCP to retransmit, or for its own time limit. The next answer comes at about `0.9 T`, too late to [give more time](transfer-short-cut-on-a-long-path.md).

**Fix.** None. [Reporting every answer](transfer-first-answer-of-a-new-node-gave-no-time.md) cured the tester's other case, but here none arrives. Two ways were considered and not tried. Hedges that go on after the `Hello` would each need a handshake of their own, and would multiply the connections to a node that is merely busy. To give time for a slow `connect` would take a kernel's word for its node, and make the error late for a frozen one.

**Test.** `test_a_short_cut_that_loses_the_first_answer_gives_no_error`, which is expected to fail.

**Cost.** None.
