# `jobs` gave old counts as true while a writer was cut from the catalog

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A node that only the catalog could not reach put 110 objects. Five timeouts later `jobs` gave the job 0 objects and no doubt, and left out the standing job.

**Cause.** The totals come from what each founder last published. The catalog did not ask whether it still heard the founder of an open share, and no closer acts for a node that is up in the view.

**Fix.** An open share whose founder has been unheard for a timeout puts its job `in_doubt`, which also lists the standing job. Fetching the counts from founders would make `jobs` wait for silent nodes. `refs` gives the exact list, as before.

**Test.** `test_a_job_is_in_doubt_while_its_writer_is_cut_from_the_catalog`.

**Cost.** None.
