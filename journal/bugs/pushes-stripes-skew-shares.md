# With stripes, a destination that TCP disfavours can briefly fall behind the others

Status: open.

**How it showed.** At the simulator's seed 7000001368, one destination of a push gained 6.3 MB while another gained 4.6 MB. The check allows a gap of 1.6 MB.
That was one of 4,000 seeds of the kind `unfair-tcp`, in which TCP gives some destinations up to 32 times less of their turns. None of them failed before [stripes](../connections.md).

**Cause.** Only partly known. In the six seeds that we traced, the laggard had many small pieces in flight, or was waiting for its own grants, while `Leads` let the others go on. Seed 7000002030 shows the second kind:
its pieces were overdue, so it granted only four at a time. The seven failing seeds that we looked at had stripes, as two thirds of all seeds do, but slow pushes hardly use them.

**What was tried.** Three changes took the rate from about one seed in 1,000 to four in 15,000. Unused stripes also multiplied the overdue pieces that a destination was allowed. Without that (a6308853) those four seeds pass, but four others fail, so that gained nothing.

**Why it is open.** The seeds' links carry about 0.1 to 1.5 Gbit/s, at which only the simulator opens stripes. On real nodes at 20 Gbit/s, four destinations got 93 to 105% of the mean.

**Test.** `test_destinations_get_equal_shares_though_they_have_stripes` is expected to fail.

**Cost.** None.
