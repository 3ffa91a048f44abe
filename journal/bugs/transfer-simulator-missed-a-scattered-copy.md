# The simulator missed a scattered copy that was saved and dropped in one step

Status: fixed, in the simulator's check.
Reproducer: none; the simulator showed it at seed 599220, at commit fe6760d.

**How it showed.** A bit flipped in a block of a scattered object that had landed and been checked. The scatter succeeded, and the check `2a saved` said that the destination had never had the object.

**Cause.** The check looks at a store between steps. In one step the last block landed, the copy became a primary, and a placement of the same object had it hashed and dropped. The check allowed for that only in a push.

**Fix.** It also allows for a scatter, but only if a bit has flipped in that copy, a block of it has landed during the call, and a placement of it was offered there during the call.

**Test.** The seed.

**Cost.** None. The object is lost, as it is whenever a bit flips in a checked block of the only primary. Hashing each scattered copy again before it is confirmed would only shorten the time in which that can happen.

**Review.** An independent tester confirmed from the seed's trace that the old rule was wrong. The new one accepts this one case more, and does not require the holder's report of the damage.
