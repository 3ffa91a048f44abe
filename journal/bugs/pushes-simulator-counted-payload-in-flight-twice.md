# The simulator called equal shares unequal

Status: fixed.

**How it showed.** At seed 80190 one destination gained 6.30 MB and another 4.67 MB, where a difference of 1.57 MB is allowed.

**Cause.** The rule was wrong. The sender had given the two the same bytes to within 0.54 MB throughout. But the rule compared bytes that had landed, at two moments, and the window was over 1 MB. At the first moment most of the window was on its way to one destination, and at the second to the other, so the window counted twice.

**Fix.** The gains are now of bytes sent, over the same stretch and with the same limit. The check of landed bytes from the very start is unchanged. The sender also [bounds a destination's lead](pushes-one-destination-took-the-link.md) now.

**Test.** The planted bug `turns-counted-in-pieces` is still caught. It now counts pieces in `Leads` too, which would otherwise correct it.

**Cost.** None.

**Wrong guesses.** That limiting one peer to two thirds of the window would narrow the gap. Peers of large blocks then missed turns, and 10 of 211 backlogs failed instead of none in 979.
