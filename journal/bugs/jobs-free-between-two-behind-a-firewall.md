# Between two nodes, a rejecting firewall let a free succeed unheard

Status: fixed.

**Who found it.** It is what remained of [a wider bug](jobs-free-behind-a-firewall-was-confirmed.md).

**How it showed.** In a cluster of two, one node's firewall reset every connection. A free or a job's end on the other succeeded after about `T/2`, and the first served the object until the heal.

**Cause.** Lasting refusals by the last other member were taken for its crash.

**Fix.** They count only with the [evidence of a crash](jobs-lists-raised-after-two-crashes.md) that lists use, or if the member is on loopback, where no firewall is assumed.

**A wrong guess.** We expected that evidence to be missing too often. On busy cores it was there after 80 of 80 kills, half of them just after the start. It was missing after all 10 kills of a node that had been paused for `T/2`.

**Test.** `test_one_of_two_nodes_confirms_no_free_behind_a_firewall`.

**Cost.** If the last other member's machine has rebooted, or it was killed in a pause, these calls raise until it is started or removed. They still take effect, as they do while it is silent.
