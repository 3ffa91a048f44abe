# A drain of a stopping node trusted a roll call from before it began

Status: fixed.

**Who found it.** The simulator, with seed 20000924174 of `dataset-waves` at 831657b4.

**How it showed.** A node that had been given SIGTERM had a cached copy of a dataset, whose only primary then lost power. A drain by hand began 94 ms later, and succeeded at once.

**Cause.** A stopping node calls the roll of its witnesses all the time, and an answer is good for `T/10`. A drain by hand joins that work, and took the last answer for its own. On any other node it begins anew.

**How it was traced.** The first guess was that the copy had left the store while its files were open. A trap on its removal showed that it had not.

**Fix.** The start of a drain voids the roll call.

**Test.** `Departures.TellADrainByHandNothingThatAWitnessSaidBeforeIt`.

**Cost.** One round trip to the witnesses.
