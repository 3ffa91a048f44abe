# A steward and a draining holder talked without end about a cached last copy

Status: fixed.

**Who found it.** The simulator, as a livelock with seed 20000507373 at 7a9034e6.

**How it showed.** The two exchanged offers, refusals and hints at every round trip.

**Cause.** The steward tried to promote the copy. The holder refused, began its handover again, and asked for hints. It answered those with a report, on which the steward tried again.

**Fix.** An answer that demotes nothing brings no report. A promotion does not restart a handover that is already making the first copy.

**Test.** `Departures.AndAStewardDoNotTalkWithoutEndAboutACachedLastCopy`.

**Cost.** None.
