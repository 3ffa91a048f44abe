# A drain beside a second node with a member's name lost objects that had one copy

Status: fixed.

**How it showed.** [An independent attempt](../runs/promise-check-2.0.md) to break [the rules for lives](../lives.md). A member is paused, and a second node with its address starts on another machine. A neighbour there drains, or gets SIGTERM, and reports success. Objects whose only copy was on the neighbour then give `ObjectLost`, in 5 of 20 runs.

**Cause.** The neighbour's dial reached the namesake, which therefore took copies. Drains favour nodes that have just restarted, so it took 30 of a job's 40 objects in every traced run, and sometimes a worker's too. The reproducer read every eighth object, and so missed the job's losses.
When the member woke, the namesake either exited with the copies, or stayed with them under a name that led readers to the member.

**Fix.** [A node that gives way drains first](../lives.md), over connections that it dials itself, and stays until that has succeeded.

**Wrong guess.** That an ordinary drain would end. It waited for the view to show the node as draining, but the view had the other node's record under that name.

**Test.** `test_a_namesake_hands_back_what_a_drain_gave_it_before_it_stops`.

**Cost.** A namesake that is draining dials every member. Gets of what either node holds can fail until it has stopped.
