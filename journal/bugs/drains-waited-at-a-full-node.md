# Last copies waited at a node that could not take them, beside nodes that could

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A third to a half of the objects were lost if one partner had a full store, a full heap, a hung disk, or a link that dropped large packets.

**Cause.** An offer waited for `--full-timeout`, and the sender withdrew only from a silent node.

**Fix.** A drain's offer waits two ticks for room. The sender also leaves any taker that makes no progress for six ticks, and goes round the members again each second.

**Test.** `test_last_copies_do_not_wait_at_a_full_node_once_another_has_room` and `Departures.PassOverATakerThatAnswersAndTakesNothing`.

**Cost.** A taker that is only slow can lose a partial copy. The limit doubles each time.
