# After two crashes, or a crash beside a restart, lists raised until a removal

Status: fixed.

**Who found it.** It was a recorded cost of [whole lists](../lists-by-audits.md).

**How it showed.** Two members fell within about `T`. Nothing was lost and every copy was made again, but `refs`, `jobs` and `datasets.ls` raised for good.
One dataset with more copies than there were nodes in service also kept every later loss unsettled.

**Cause.** Lives that fell together were never settled, for two reasons that the view could not rule out. They might be running beyond a cut, and one might have had the only record of an object that only they held.

**Fix.** The view now has evidence on both. A neighbour marks a life as crashed if it closes its link and a dial then finds nothing listening. A steward's record has a Bloom filter of its holders.
Lives are settled together unless two of them may run, or one had two of them as holders. An audit wants only as many copies as lists count on.

**A wrong guess.** At first only an observer's link counted. By reading, a large process takes so long to exit that all of those can have unread heartbeats, and are reset as by a firewall.

**Test.** `test_lists_are_whole_after_two_fall_together_and_nothing_is_lost`, `test_a_living_founder_lists_what_was_lost_with_two_holders`, `test_a_founder_that_leaves_beside_a_crash_fails_no_list` and `test_a_dataset_with_many_copies_does_not_keep_a_loss_unsettled`.
`test_a_founder_that_falls_with_its_other_holder_fails_the_list` guards the other side.

**Cost.** A member's record has 16 bytes more, and is gossiped again for each new holder of its objects with several copies, at most 128 times in a life. That was not measured.

**What is left.** [Two machines that vanish together](jobs-lists-raise-for-two-that-vanish.md).
