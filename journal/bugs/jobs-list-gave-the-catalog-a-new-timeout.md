# A list that had met a loss gave the catalog a timeout of its own

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `refs` waited for a frozen holder, and the catalog fell silent after 0.6 T. The call raised after 1.45 T, against promise 11i.

**Cause.** Before it reports a loss, a list asks the catalog whether those objects were freed. That question had a whole timeout, counted from when the catalog was last heard.

**Fix.** A list that is confirming a loss raises once its own time is up, if the catalog is away. Other calls still outlast a short outage, whenever it begins. The tester's second case, a put with a key just after a restart, is [still open](client-reconnection-has-a-timeout-of-its-own.md).

**Test.** `FarLists.ThatHaveMetALossGiveASilentCatalogNoNewTimeout`. The case above now raises after 0.9 T.

**Cost.** Such a list may raise `NodeUnreachable` where it would later have raised `ObjectLost`.
