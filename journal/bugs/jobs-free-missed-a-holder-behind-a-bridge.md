# A healthy node served a freed object whose holder only it could reach

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A holder was cut off from all members but one, so it stayed up in every view. That member served the holder's freed object for as long as the cut lasted. So did a holder that was away during the free, and came back with its link to the steward cut.

**Cause.** [The detours of a free](jobs-free-missed-a-holder-behind-a-cut-link.md) went only through the caller and the recorders, once. The holder never found itself out of touch, so no reader doubted its copies.

**Fix.** A steward sends its frees through up to eight other members to each holder that owes it an answer and is not down. An heir does the same for the members that it has not counted. That is repeated every `0.35 T`, through other members in a large cluster.

**Weighed.** To ask all members at once would have a thousand nodes dial a holder at each of its pauses. A reader that asked the recorders first would add a round trip to every get.

**Test.** `test_a_free_reaches_a_holder_that_only_one_member_reaches` and `test_a_free_reaches_a_holder_that_returns_with_its_link_to_the_steward_cut`.

**Cost.** Eight messages and their relays for each such holder and period. By reading, among over ten members it can take more than `T` to find a holder's only bridge.
