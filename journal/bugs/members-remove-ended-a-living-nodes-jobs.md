# An unforced removal ended a living node's jobs

Status: fixed.

**How it showed.** An independent tester (a model) found it. It took a pause of 4 s, one cut path, a missed change of secret, or a machine that came back while the command waited.

**Cause.** Any failure of one survey counted as death, and the life that the view had afterwards was buried.

**Fix.** A refusal is an answer. The view must have down the life that it had when the command began. The first fix still let two nodes that were cut off together remove a third, and ended the jobs of earlier lives; neither happens now.

**Test.** `test_a_node_with_another_secret_is_not_removed_and_its_job_is_named`.

**Cost.** A removal can take `T` longer. If most members vanished together, it needs `--force`.
