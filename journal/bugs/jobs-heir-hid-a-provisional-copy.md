# A get raised `ObjectLost` though a provisional copy was in reach

Status: fixed.

**How it showed.** In the simulator's seed 17000000099, with a trial change of the failure detector. A put went on without a node that was cut off from the founder. A reader on that node's side asked an heir, and was told only of holders out of reach.

**Cause.** No heir hears of provisional copies, or it would repair the objects of a put that had failed.

**Fix.** A report says whether its holder has any, and the heir names up to 16 such members for the reader to try. Having the reader ask every member would cost a message for each pair of nodes after a wave.

**Tests.** `Heirs.AHolderSaysThatItHasLeftOutProvisionalCopies` and `Heirs.AReaderIsSentToAMemberThatHasProvisionalCopies`. The seed was not run again with that trial change.
