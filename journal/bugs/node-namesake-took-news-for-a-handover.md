# A namesake stopped with the only copies when it heard of a node that could take them

Status: fixed.

**How it showed.** By reading, in [an independent attempt](../runs/namesakes-2.0.md) to break [the last fix](node-drain-beside-a-namesake-loses-copies.md). A namesake has sole copies, and waits since all other members are draining. Then one resumes or joins.
If that news comes in the same round as the drain's poll, the namesake exits at once. With the round forced, 20 of 20 objects were lost in 3 of 3 runs.

**Cause.** It may stop when every other node that can take a copy has one, and there is such a node. The first half was as of the last flush, when there was none. The second read the view, which had just changed.

**Fix.** No copy counts as short of nodes while the number of takers differs from the one that it was judged by. SIGTERM was safe, since it waits 2 s before it gives up.

**Wrong guess.** That SIGSTOP would force the round. It interrupts `epoll_wait`, so the poll came first, and the test passed.

**Test.** `test_news_of_a_node_that_could_take_its_copies_does_not_stop_a_namesake`.

**Cost.** Each poll of a drain that SIGTERM or a namesake began counts the members once more.
