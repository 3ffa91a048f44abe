# A put is refused just after a node that it needs is back in reach

Status: open.

**Who found it.** `test_a_put_succeeds_if_its_node_reaches_enough_others`, in CI.

**How it shows.** A put with as many copies as there are nodes raises `NodeUnreachable`, though all of them would answer by now. CI saw "too few of its cluster's members answer". On starved cores 2 of 807 runs had "the connection to it keeps breaking", after half a second. Nothing is lost.

**Cause.** A testbed restarts its nodes behind relays, and opens the relays last. So each test began just after every node had refused every dial. By reading, those refusals still count against a node after it is back, and `confirm_the_dead` then ends the put's wait. That is not confirmed by a trace.

**Wrong guesses.** The message was first taken for that of a node that has not joined. Then 2 of 120 new testbeds were seen to have a member down, and the put was thought to give up on that alone. It does not: all 13 puts that began so succeeded, and a wait for the view alone left the failure.

**What was done.** The two tests that put on every node first wait until each node has all others up, and has listed the jobs, which asks them all. Then 0 of 901 starved runs failed, against 1 of 903. Waiting in every testbed (a83a997f) was undone: it showed that three tests of refused connections counted on the nodes not having met yet, and others may too. Those three now discard earlier connections. No test's limits, faults or load changed. The product is unchanged, for lack of time.

**Test.** `test_a_put_succeeds_just_after_a_needed_node_is_back_in_reach` leaves that wait out, and is expected to fail. It does so only about once in 400 runs on starved cores.
