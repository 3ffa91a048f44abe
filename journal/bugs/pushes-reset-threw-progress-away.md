# A push or a repair lost its progress when a link broke

Status: fixed.

**How it showed.** By reading: a large push began again after any outage of over four ticks, so regular short cuts could keep it from ever ending. In the promise check, a scatter of two copies took 22 s during storms of resets, and ended with the last storm.

**Cause.** The destination kept a partial copy for only four ticks after a reset. It kept nothing of a small object, or of a whole one that waited for its turn. So a second copy, which comes from a third node, needed two links to last at the same time.

**Fix.** Whatever has landed is kept for a timeout, by which time its sender has offered it again or given up. A fetch from a third node goes on meanwhile. A worker that lacks room takes that memory back at once.

**Test.** `Offered.WhatHasLandedOutlastsACutOfHalfATimeoutButNotItsSender`, `Offered.AFetchFromAThirdNodeGoesOnWhileTheSendersLinkKeepsBreaking`.

**Cost.** After a sender's death, its unfinished pushes keep their room from other pushes for a timeout instead of four ticks.

**Review.** By reading, an independent review checked that what is kept stays invisible until it is offered again, so that the order of a push holds.
