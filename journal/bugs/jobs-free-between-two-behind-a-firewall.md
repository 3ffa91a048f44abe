# Between two nodes, a rejecting firewall lets a free succeed unheard

Status: open.

**Who found it.** It is what remains of [a wider bug](jobs-free-behind-a-firewall-was-confirmed.md).

**How it shows.** In a cluster of two, one node's firewall resets every connection. A free or a job's end on the other succeeds after about `T/2`, and the first serves the object until the heal.

**Cause.** Lasting refusals by the only other member are taken for its crash.

**What was tried.** No fix was built. The call could demand the [evidence of a crash](jobs-lists-raised-after-two-crashes.md) that lists use. A machine that has rebooted gives none, so its survivor could then free nothing until a removal.

**Test.** `test_one_of_two_nodes_confirms_no_free_behind_a_firewall`, expected to fail.
