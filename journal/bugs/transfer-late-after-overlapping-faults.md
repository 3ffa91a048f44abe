# An error can be late when one fault hands over to another

Status: open.

**Who found it.** An independent tester (a model), with the promise check. The second case was found by reading.

**How it shows.**
1. In the profile `flapping` with seed 3500, an owner was cut off outward, frozen, and then cut off inward. `OwnerDied` came after 1.30 to `1.36 T` in three runs, on hosts that hardly stalled. It is older than the next case, and a fourth run took `1.22 T`.
   By that run's times, the frozen node's kernel accepted a dial between the two cuts. The node answered its `Hello` when it thawed, since the second cut let that out. A slow handshake earns `T` from its question, which ends within 0.1 s of when the error came. No message was traced.
2. Since 08c03b36, an answer to a ping that is up to `2 T` old earns its node 8 ticks from its arrival. If that node has failed meanwhile, the verdict is late by as much. Promise 3a says that old answers extend nothing.

**Why the first stays.** The node did run when it answered. To the caller that is just what a long path looks like after a short cut, which must give no error.

**Why the second stays.** Without it a starved node was taken for dead 50 ms after its pong, in seed 9000000023, and a false error is worse than a late one. It does not end [that bug](transfer-starved-node-is-taken-for-dead.md).
To give the time only to answers that trickle in, and not to a burst, might spare both. That is untried.
By reasoning it needs a proxy, or a queue of seconds: the extra time counts only for an answer that is over 10 ticks old, and TCP breaks a cut connection after 8. An answer that its own node has held up shows that this node has just run.

**Test.** `test_an_answer_that_was_held_up_extends_no_deadline`, expected to fail, shows the second. `tests/promises/check.py --profile flapping --seed 3500` shows the first.
