# A stream that found a damaged copy started a new timeout

Status: fixed.

**How it showed.** In the promise check's profile `scarce`, [with seed 2830](../runs/promise-check-1.1.md#the-noisy-findings-and-notes-at-3889bf4), a bit flipped in a copy that a stream had read ahead, while its owner was cut off. The stream still waited after `1.39 T`, where `T` is `--timeout`. With two nodes and a frozen owner, `OwnerDied` came `1.60 T` after the freeze.

**Cause.** A stream checks each object just before it yields it, and gets a damaged one again. That get had a `Verify` of its own, so its timeout began only then. By that time the node may have finished the stream's request, and stopped probing the owner.

**Fix.** A stream that verifies sends a `Verify` when it begins, and keeps it until its last object has been taken. The repeated get names it.

**Test.** `test_a_damaged_copy_in_a_stream_starts_no_new_timeout`, which waited `0.9 T` without the fix. `test_an_old_stream_replaces_a_damaged_copy` shows that the older start gives no false error.

**Cost.** Two more messages and one pass over the refs for each stream. The node probes the stream's owners and homes until its last object has been taken. If the node has no memory for the `Verify`, the repeated get still has a timeout of its own.
A stream that was left alone for over `T` now treats [a holder that has only just thawed](transfer-repeated-get-gives-up-on-a-thawed-holder.md) as a paused get does.

**Wrong guesses.** That the stream's first request could name the `Verify` too. The node would take it for a part, and large streams would use up the allowance that is kept for parts.
