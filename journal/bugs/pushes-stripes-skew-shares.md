# With stripes, a destination that TCP disfavours can briefly fall behind the others

Status: open.

**How it showed.** At the simulator's seed 7000001368, one destination of a push gained 6.3 MB while another gained 4.6 MB. The check allows a gap of 1.6 MB.
That was one of 4,000 seeds of the kind `unfair-tcp`, in which TCP gives some destinations up to 32 times less of their turns. None of them failed before [stripes](../connections.md).

**Cause.** Not traced. A destination with eight stripes has eight turns at the sender's link, which probably adds to TCP's unfairness faster than `Leads` holds the leaders back.

**Why it is open.** Three changes took the rate from about one seed in 1,000 to this. The seed's link carries 0.9 Gbit/s, at which only the simulator opens stripes. On real nodes at 12 Gbit/s,
four destinations got 98.7 to 102.6% of the mean.

**Test.** `test_destinations_get_equal_shares_though_they_have_stripes` is expected to fail.

**Cost.** None.
