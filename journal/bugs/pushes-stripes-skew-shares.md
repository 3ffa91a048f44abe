# With stripes, a destination that TCP disfavours can briefly fall behind the others

Status: open.

**How it showed.** At the simulator's seed 7000001368, one destination of a push gained 6.3 MB while another gained 4.6 MB. The check allows a gap of 1.6 MB.
That was one of 4,000 seeds of the kind `unfair-tcp`, in which TCP gives some destinations up to 32 times less of their turns. None of them failed before [stripes](../connections.md).

**Cause.** Known for seed 7000002030, where the fault is in `Leads`. Its first sample of the link's rate starts at the first acknowledgement, but counts that piece and those that travelled beside it.
It measured 27.3 MiB/s on a link of 11.5, and the estimate does not fall while a leader is held. So a full link seemed to idle, and the laggard was excused.
In other seeds the laggard had many small pieces in flight, or was waiting for its own grants. We do not know whether they have the same cause.

**What was tried.** Three changes took the rate from about one seed in 1,000 to four in 15,000. Unused stripes also multiplied the overdue pieces that a destination was allowed. Without that (a6308853) those four seeds pass, but four others fail, so that gained nothing.

Starting the first sample when the first destination joins makes seed 7000002030 pass. In `leads.cc`, set `sample_start_` where `add_place_unless_excused` clears the rate, and not in `measure`.

**Why it is open.** That change has run on only three seeds. On a long path it underestimates the rate, so a slow destination might hold the others for longer. It needs 15,000 seeds of `unfair-tcp`, and the ordinary ones.
The seeds' links carry about 0.1 to 1.5 Gbit/s, at which only the simulator opens stripes. On real nodes at 20 Gbit/s, four destinations got 93 to 105% of the mean.

**Test.** `test_destinations_get_equal_shares_though_they_have_stripes` is expected to fail. Both seeds above have shifted, so it looks through 15,000. Only the first 3,000 have been run, at f3d78f63, and they passed.

**Cost.** None.
