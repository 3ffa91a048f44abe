# A copy that was read on a stripe could outlast its job

Status: fixed.

**Found by** the simulator, in seeds 20000021719 and 17000036237.

**How it showed.** A node kept an object after its job had ended.

**Cause.** A holder named the job only for a grant on the usual link. The founder died before the reader's report could ask, so no node knew whose the last copy was.

**Fix.** Any grant brings the description. It travels on the usual link, so a holder that dies between the two sends can still leave such a copy.

**Test.** `StripedHolder.AReaderIsToldTheJobOfWhatItReadsOnAStripe`.

**Cost.** A lookup for each grant on a stripe.
