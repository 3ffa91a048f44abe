# A free was lost with its recorders, though its caller's node remembered it

Status: fixed.

**Who found it.** The simulator, in seed 20000029291.

**How it showed.** A dataset was freed while the node that had put it was cut off. The four recorders then crashed together. After the heal that node kept the dataset for good, against promise 10d.

**Cause.** The caller's node taught the free to each heir that called the roll. A founder that is back calls none.

**Fix.** It also tells the recorders again when a share goes back from an heir to its founder.

**Test.** `Callers.TeachAFounderThatWasAwayAFreeWhoseRecordersHaveAllRestarted`.

**Cost.** At a founder's return, four messages from each node that has freed objects of that share.
