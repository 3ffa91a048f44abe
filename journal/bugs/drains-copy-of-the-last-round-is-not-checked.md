# A stopping node does not ask about a copy that comes in its last moments

Status: open.

**Who found it.** A developer (a model), when fixing [the wider case](drains-missed-copies-that-came-during-a-stop.md).

**How it showed.** A node reads an object, or is pushed one, within 2 s of its `--drain-time`, or in its last round of confirmations after 23 s. The object's only primary dies in that time too. The node leaves with the last copy, and with status 0.

**Cause.** Readers that never stop must not keep a node, so in the end it looks for new copies only now and then.

**What was tried.** Commit e8d38cdf had the node refuse gets and pushes for its last 2 s, and look once more. That failed sound reads at every stop of a busy node, and still missed a transfer that was under way, so it was undone. The object is lost just as if the read had come a moment after the exit.

**Test.** `test_a_copy_that_comes_just_before_the_deadline_is_not_left_in_silence`, which is expected to fail.
