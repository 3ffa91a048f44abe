# A large scatter to a node that cannot be dialed failed late

Status: fixed.

**How it showed.** An independent review scattered 20,000 objects to a node that had called the sender, but that no dial could reach. `NodeUnreachable` came after `4.8 T`, and the wait grew with the count.

**Cause.** The node [waited for a dial](owners-copied-name-takes-primaries.md) for `0.8 T`, refused the offers that it had, and forgot that. Each window of offers waited anew.

**Fix.** It remembers when it last refused each sender, and at once refuses the offers of calls that had begun by then. A new call waits again, since the dial may work by now.

**Test.** `Dialback.TheRestOfARefusedCallDoesNotWaitAgainButANewCallDoes`.

**Cost.** None.
