# A loaded job kept its loading label

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** `status`, `top` and `StoreFull` called it "loading cohort-7" for good.

**Cause.** Each share kept the label that its job had when the share was opened.

**Fix.** A node gives its shares the label that the catalog reports.

**Test.** `test_every_node_names_a_loaded_job_by_its_own_label`.

**Cost.** None.
