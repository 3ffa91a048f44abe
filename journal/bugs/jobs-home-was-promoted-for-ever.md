# A steward promoted a home's primary again and again

Status: fixed.

**Found by** the simulator.

**How it showed.** Seed 17000502280 never came to rest: a steward offered a home its own primary over 300,000 times.

**Cause.** Each promotion made the home report its copy. When that report overtook the answer, the steward dropped the promotion, took its answer for a stray one, and asked again. The acknowledgement of one report then sent the next at once.

**Fix.** A home that only confirms its primary reports nothing.

**Test.** `Promotion.OfAHomesOwnPrimaryIsAnsweredWithoutAReport`.

**Cost.** None.
