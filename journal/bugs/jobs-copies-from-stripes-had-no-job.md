# A copy that was read on a stripe could outlast its job

Status: fixed.

**Found by** the simulator, in seeds 20000021719 and 17000036237.

**How it showed.** A node kept an object after its job had ended.

**Cause.** A holder named the job only for a grant on the usual link. The founder died before the reader's report could ask, so no node knew whose the last copy was.

**Fix.** Any grant brings the description. At first that travelled only on the usual link, so a holder that died between the two sends could still leave such a copy. It now also goes ahead of the piece, on its stripe.

**Test.** `StripedHolder.AReaderIsToldTheJobOfWhatItReadsOnAStripe` and `StripedReader.LearnsAJobFromAStripeAlone`.

**Cost.** Two lookups for each grant on a stripe, and a description for each share and stripe in each timeout.
