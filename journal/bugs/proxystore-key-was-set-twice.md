# A deferred ProxyStore key could be set twice, come back after an evict, or stop being done

Status: fixed.

**How it showed.** Two simultaneous sets both succeeded in 147 of 750 tries, so a value changed after it was read. A set that raced an evict undid it.
A future's `done()` went back to false when its setter's node died.

**Cause.** `set` checked the key's file and later replaced it. `exists` said no for a lost object.

**Fix.** A key is a directory. `set` makes a link in it, which fails if there is one or the directory has gone, and the loser frees its object.
`evict` first renames the directory. A key exists from its set to its evict.

**Test.** `test_of_two_simultaneous_sets_one_fails_and_leaves_nothing`, `test_a_set_does_not_undo_an_evict`,
`test_a_future_stays_done_when_its_object_is_lost`.

**Cost.** The format in the connector's directory changes, and its filesystem must support symbolic links.

**Review.** An independent review read this code for races, and found nothing.

**Second review.** Another independent review raced three sets, two evicts and a reader, in six processes on three nodes, for 1,500 keys. It also shared a
connector among five threads, through 120 forks and 24 restarts of the node. It found no second winner, wrong bytes, hang or leftover object.
