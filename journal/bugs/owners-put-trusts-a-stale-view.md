# A put was refused just after a node that it needs was back in reach

Status: fixed.

**Who found it.** `test_a_put_succeeds_if_its_node_reaches_enough_others`, in CI. Its testbed restarts every node, and has them refuse dials until just before the test.

**How it showed.** A put with as many copies as there are nodes raised `NodeUnreachable`, though all of them answered. CI saw "too few of its cluster's members answer". On starved cores 2 of 807 runs had "the connection to it keeps breaking". Nothing was lost.

**Cause.** The two messages had a cause each. A trial experiment in the simulator showed both: it killed nodes or had them refuse, and put on all of them as soon as the last was back. About one round in 3,000 failed.
1. A put that lacks a node gives up once the view has that node absent and it has been probed since the put began. But any probe counted, even one that the node had *answered*. Gossip about its absence can come after that answer.
2. A destination that restarts twice under a placement counts as refusing. After one restart a steward has the holder report anew, sometimes twice, and each such report counted as another restart.
3. By reading, that last probe also ended at the refusal of a dial which was older than the put.

**Fix.** An answer voids the probe, so the node is asked again. Restarts and new reports are counted apart, and it takes nine of the latter to make a refusal. For an absent node only a later dial's refusal ends a probe. The experiment then passed 90,000 rounds.
It is not in the repository, since experiments keep none of the books by which a job's put is checked.

**Wrong guesses.** The message was first taken for that of a node that has not joined. Then old refusals were blamed, which is only the third cause. On real nodes, 1,390 runs with longer refusals and slower relays showed nothing: the race needs gossip or a recount within milliseconds of the put.

**What failed.** Before the causes were known, every testbed was made to wait until its nodes were in touch (a83a997f). That broke three tests of refused connections, so only the two tests that put on every node wait. They still do, since a member that is down has just `T/5` to answer (3c).

**Test.** `Standing.APutAsksAgainANodeThatHasAnsweredIfOldNewsOfItsAbsenceFollows`, `PutToARecountedNode.*` and `Absence.AnOwnersProbeOfANodeThatIsDownIsEndedOnlyByALaterDialsRefusal`. They replace a test of real nodes that failed once in 400 runs.

**Cost.** A put that lacks a node which is down can take one more probe, or one more tick, to fail.
