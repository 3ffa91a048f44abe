# A gather of millions of objects began in one round, and its node seemed dead
Status: fixed.
Reproducer: `transfer_large_gather_makes_its_node_seem_dead`

**How it showed.** With no fault, the caller got `NodeUnreachable`, and a reader elsewhere got `OwnerDied`.

**Cause.** `Gather` made a `Read`, a fetch and a swarm member for every object at once, which took 2 s for each million.

**Fix.** A gather opens slices of 8,192 objects, about one in each round of the loop, and a node has at most 262,144 open. That also bounds the round in which a
gather ends or its holder fails. A `Watchlist` keeps later slices on the call's own timeout. Taking the room, and the reply, are still one pass each, but a cheap one.

**Test.** `Heap.ALargeGatherBeginsOverManyRounds`, `Heap.AGatherFetchesOnlyWhatThereIsHeapForAndStillFailsInTime`. The simulator and the fuzzer use slices of a few objects.

**Cost.** A shared list of over 8,192 objects has a swarm for each slice. After a failure, the slices that had not opened take a round trip to the owner each.

**Wrong guesses.** At first each late slice's searches waited out their own grace for reports, so on a node with little heap `ObjectLost` came after two timeouts.
`Heap.TheSlicesOfAGatherShareOneTimeoutForASilentHolder` shows that.

**Review.** An independent review put the simulator's cap on open reads back, and found two ways in which slices made an error late: see store-slices-add-up-their-waits.md.
