# `ObjectLost` was planned for the last tick but one, and came late on a busy machine

Status: fixed.

**How it showed.** `test_a_reader_that_cannot_reach_the_only_holder_hears_so_in_time[frozen]` failed in two runs of `make test`. With `T` at 2 s, its 48 errors took 1.81 to 2.10 s in one, and 1.84 to 2.28 s in the other.

**Cause.** A reader waited for a job's steward until tick 19 of 20, which left 100 ms for all else. A holder or steward that a search turned to also had its 16 ticks from the search's start, which is tick 3 or 4 of a silence.

The rest was probably spent in the test's process. In 25 runs with a log in the node, every verdict came at tick 19, and reached its caller about 10 ms later.
But a full garbage collection takes 0.13 to 0.14 s once pytest has imported all the cluster tests, and stops every thread. That fits the failure, in which most calls were in time and the last few were 0.1 to 0.2 s behind. No collection was caught in a failing run.

**Fix.** Those verdicts are planned for tick 18, like all others. A party that a search turns to loses the one or two ticks that it took to suspect the first holder.
The suite also freezes what it has imported, so collections pass over that. The test and its limit are unchanged.

**Test.** On the simulated clock, `Slack.AReaderThatCannotReachTheOnlyHolderHearsSoWithATenthOfTheTimeoutLeft` starts its calls at 27 moments after the cut. `LateErrors.ASilentHolderThatASearchTurnsToLeavesATenthOfTheTimeout` has the second path. Both fail without the fix.

**Other deadlines.** Before the fix, 151 cluster tests that time a call ran once, seven at a time on three cores. The two cases of this test took 1.92 and 1.91 s. The next slowest took 1.84 s: tick 18, and its delivery. Those were calls whose node or owner fails midway, a scatter from a nearly full store, and two streams.

**Cost.** Such a party has 14 ticks at least, where it had 16. An outage of `T/2` and the reconnection take about 12. In 13,675 seeds of the simulator, as many failed after the change as before: one of `jobs`, and six of `far`.
A path whose answers take half a tick or more still earns up to two further ticks, since cutting those would risk false errors.

**Wrong guess.** That a turn to an heir made the late calls late. No verdict in those runs came after tick 19.
