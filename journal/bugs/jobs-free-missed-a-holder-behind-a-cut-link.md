# A steward's own free missed a holder behind one cut link, and a driver's end missed guests

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A driver freed what it had scattered, and seven nodes of eight went on serving it until the link healed. With no fault, a job that had ended with its driver lived on in a guest.

**Cause.** The caller's node tells the holders that the steward cannot reach, which is no second way if they are one node. Ends were told and retold only to the members that count.

**Fix.** The recorders pass the free on to those holders too. Ends and relayed frees go to every node of the view, and each guest is a neighbour of two members.

**Test.** `test_a_stewards_own_free_reaches_holders_beyond_cut_links` and `test_a_job_ends_with_its_driver_on_a_guest_too`.
