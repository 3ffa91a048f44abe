# A catalog that moved to a new address within half a timeout failed calls

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Under the Helm chart, nodes found the catalog's new pod 8.5 s after the old one had stopped, though it was back in 3.5 s. Puts with a key raised.

**Cause.** A node looked the name up 1, 3 and 7 s into the outage, whatever its timeout, and then let its dial of the old address run out.

**Fix.** It looks the name up every tick for the first timeout, and hangs up on a silent address that the name has lost.

**Test.** `Spine.ADialOfAnAddressThatTheCatalogHasLostIsGivenUpAtOnce`.

**Cost.** Up to 20 look-ups by each node in the first timeout of an outage, where it made 3.
