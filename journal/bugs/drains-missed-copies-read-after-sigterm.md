# A node left with last copies that it had read after its SIGTERM

Status: fixed.

**Who found it.** An independent tester (a model), who attacked [the rule for last copies](../last-copies-in-drains.md).

**How it showed.** A task read five objects during the drain, and their home then crashed. The node logged `drained` before it had noticed the crash.

**Cause.** The drain scanned the store once, so that home was not in its roll call.

**Fix.** Copies get handovers as they arrive, until the workers have left or their time is nearly over.

**Test.** `Departures.SaveACopyThatWasReadAfterTheSignalAndHasBecomeTheLast`.

**Cost.** Each such read has a witness hash its copy. Later reads are still covered only once the owner has noticed the loss, since they could keep the node for ever. So are reads of objects that were put from this node.
