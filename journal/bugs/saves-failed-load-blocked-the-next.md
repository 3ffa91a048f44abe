# A load whose node crashed left its job

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** The half-loaded job kept its room, so the same load then raised `StoreFull`.

**Cause.** It was an ordinary job, which outlives its driver's node.

**Fix.** A load's job is provisional until its last step. The catalog ends it once its node has ended, or is retired or removed. Nobody has been given such a job, so no confirmed data goes.

**Test.** `test_a_load_whose_node_crashes_leaves_no_job`.

**Cost.** A job's row has one more field, which 3.0 ignores. With a catalog of 3.0 the job stays, as before.
