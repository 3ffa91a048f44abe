# A node that had been taken out of `--peers` failed every drain

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** One of three nodes crashed, and was taken out of `--peers`. `plasmid drain` then gave up on objects with the default copies, though one copy is enough where only one member stays.

**Cause.** `Takers::count` counted every entry of the view, delisted nodes and guests too.

**Fix.** It counts only members.

**Test.** `test_a_node_that_was_taken_out_of_the_peers_holds_up_no_drain`.

**Cost.** None.
