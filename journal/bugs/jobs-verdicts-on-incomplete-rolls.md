# A steward's incomplete knowledge gave a false `ObjectLost`

Status: fixed.

**Found by** the simulator, in seeds 18000018606 and 17000037448, and by reading.

**How it showed.** A get raised `ObjectLost` though a node in its reach had the object.

**Cause.** There were five. During another object's roll call, a final answer named no silent or down member. A steward that had been out of touch gave final answers. It could hear of a leaver's exit before it heard of the new node that took the copies. It named at most sixteen silent members. And it called no roll while it reached a holder that the reader did not. The seeds showed the first or second, and the last.

**Fix.** A final answer always names the silent, needs a node that has caught up, and waits `0.7 T` after a possible holder has drained and ended. A reader asks all members once if the list is cut short, or if all its candidates have failed for `0.4 T` with no final answer.

**Test.** `Heirs.AVerdictNamesTheSilentEvenDuringAnotherObjectsCall`, `HeirsOfALeaver.NothingIsLostUntilWordOfWhoeverTookItsCopiesCanHaveCome` and `Readers.*`. The rule about catching up has only the simulator.

**Cost.** Just after a drain, a true `ObjectLost` can take `0.7 T`. A steward that never saw the leaver drain [waits for the catalog's word](jobs-unseen-drain-gives-a-false-loss.md).

**What failed.** To wait after every restart or removal made losses slow to report after a crash, which two tests forbid.
