# A destination got an early lead, and then too little while it paid that back

Status: fixed.

**How it showed.** At seed 80190 of the simulator one destination gained 6.30 MB and another 4.67 MB, where a difference of 1.57 MB is allowed. With [the first bound on leads](pushes-one-destination-took-the-link.md) that seed passed, but 4 of 6,083 other backlogs still failed, by up to 2.2 MB.

**Cause.** TCP served one connection better at the start, and the round robin made up for that later. The bound on leads missed this in two ways. It counted bytes as they were sent, although the laggard's were still waiting in its socket. And it held nobody in the first 20 ms, in which a fast link carries several MB.

**Fix.** A lead is counted in acknowledged bytes, and the first sample of the link's rate begins at the first delivery, and may be as short as 2 ms. That still left 2 failures in 6,083, since a lead of 1 MiB can swing from one destination to the other. So the bound is now half a window, from 512 KiB to 1 MiB.

**Test.** `simulator_shares_a_link_at_seed_422595` and its three siblings. Some 2,600 other backlogs passed. The planted bug `turns-counted-in-pieces` now counts pieces in `Leads` too, which would otherwise correct it. It fails 78 backlogs of about 100.

**Cost.** On loopback, a push of 150 MiB beside two nearly frozen destinations took 66 to 89 ms, against 62 alone.

**Wrong guesses.** That the simulator's rule was wrong, and should compare bytes sent. That limiting one peer to two thirds of the window would narrow the gap: peers of large blocks then missed turns, and 10 of 211 backlogs failed.

**Review.** An independent review found the rule on bytes sent to be weaker, since it cannot see bytes that wait in a socket. It restored the rule on landed bytes, found the four seeds, and made the fix above.
