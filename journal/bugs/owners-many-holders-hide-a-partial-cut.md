# A node that guards over 128 holders hears late of a cut that only it has

Status: open.

**How it showed.** By design, when [the pings of holders got a budget](../placement.md#an-idle-node). A node pings 16 holders a tick. With 2,000 holders, a cut between just that node and one of them is noticed after up to `7.3 T`, and 6b promises `1.5 T`.
Deaths, restarts, pauses and cuts from the whole cluster are still in time, since the view shows them. The copy still exists, and other nodes can read it.

**Why it is open.** Only a message on that very path can show the cut. So this deadline conflicts with an idle node's work not growing with the cluster.

**Test.** `test_a_cut_from_one_of_many_holders_is_noticed_in_time`, expected to fail.
