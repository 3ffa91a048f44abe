# One destination got twenty times the share of the others

Status: fixed.
Reproducer: `history_later_destinations_get_a_tenth_of_a_share`

**How it showed.** A node with a link of 100 Mbit/s pushed equal backlogs to five others, and opened four of the connections while the first had filled the link's queue. The first destination got about 20 times the bytes of each other.

**Cause.** TCP served the later connections a few small packets at a time. Their pieces became overdue, their peers missed their turns, and the round robin gave the room to the first, however far ahead it was.

**Fix.** `Leads` holds back a destination that has received 0.5 to 1 MiB more than another with a backlog. That alone would let one slow node set the pace for all. So it also watches the link: if the laggards do not fill three quarters of it, and a window's worth has been wasted or nothing arrives at all, they are excused for [up to 64 windows](pushes-recovering-connection-was-excused-too-long.md). The five destinations now receive 6.9 to 7.5 MB each.

**Test.** `Shares.AConnectionThatTcpFavoursDoesNotGetAhead`, and `Shares.ADestinationThatIsSlowItselfLeavesTheRestOfTheLinkToAnother` and `Shares.ADestinationThatHasStalledHoldsAnotherBackOnlyBriefly` for the other side.

**Cost.** A destination that is slow or stalled costs the others a few percent of the link. One that can take nearly its equal share may leave up to a quarter of the link idle.

**Review.** An independent review found that [the lead was counted too early](pushes-early-lead-was-paid-back-unequally.md). On loopback, a push of 150 MiB beside two destinations that were frozen 99% of the time took about as long as before the bound.
