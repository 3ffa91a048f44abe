# Further copies can fill one node of a nearly full cluster, whose readers then wait
Status: fixed.
Reproducer: `test_one_job_can_fill_the_stores_beside_a_small_one[1-2]`, rarely. With homes drawn at random instead of in turn, 1 run of 32.

**How it showed.** One job filled 95% of four stores with `copies=2`. A gather of 20 objects of 16 KiB then waited for 300 s, with a `--full-timeout` of ten minutes. That happened once, in a run of the whole suite on a busy machine.
In 760 further runs, under load and some with paused nodes, every node held 95.1%. With random homes one node reached 98.9% and another 91.5%, and a gather waited in the same way. That the first failure had this cause is a guess.

**Cause.** A call [books one arrangement](../bookings.md) in which all its copies fit, but the owner does not follow it. If the first homes' copies use up the other nodes' bookings, the last home finds only its own left.
Its copies then take spare room on the first node in line, and a job leaves none for its own readers.

**Tried.** `Book` named the homes that its room was meant for, and a tight node declined other homes' copies until their owner insisted. The commit is "Try keeping booked room for each home's copies".
With random homes, 32 runs of 96 then failed. Probably a node's refusal of one home's copy is taken to hold for all homes, so the owner insists too soon. A node that has yet to learn the owner's job was a wrong guess: allowing for that, 20 of 64 failed.

**Fix.** If any of the call's nodes is crowded, its owner is sent the plan as a `CopyPlan`, and follows it. After a refusal an object is placed as before. With room to spare no plan is sent, so that quick partners still get more.

**Test.** `test_further_copies_go_where_their_room_was_booked`.

**Cost.** In crowded stores a put waits for the slowest partner in its plan.
