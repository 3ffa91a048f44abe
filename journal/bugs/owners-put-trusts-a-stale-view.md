# A put is refused just after a node that it needs is back in reach

Status: open.

**Who found it.** `test_a_put_succeeds_if_its_node_reaches_enough_others`, in CI. Its cases then failed once in about 290 runs on three busy cores.

**How it shows.** A put with as many copies as there are nodes raises `NodeUnreachable`, "too few of its cluster's members answer", though all of them would answer by now. Nothing is lost, and a later put succeeds.

**Cause.** The owner plans from its node's view, and gives up at once if that has no destination (`Planner::NoDestination`). The view has a member down until that member refutes it.

The test met this by accident. A testbed restarts its nodes behind relays, and opens the relays last, so each test began just after an outage of the whole network. In 2 of 120 new testbeds the first node still had a member down, for 30 and 80 ms. Any test that takes a healthy cluster for granted could fail so.

**A wrong guess.** The message was first taken for that of a node that has not joined.

**What was done.** A relayed testbed now waits until every node has all others up. No test's limits, faults or load changed. The product is unchanged, for lack of time: a put could wait briefly for members that are down before it is refused, which would delay every rightful refusal as well.

**Test.** `test_a_put_succeeds_just_after_a_needed_node_is_back_in_reach`, expected to fail. It holds the member's news back for the put's first 80 ms. A first version healed the cut before the put, and passed.
