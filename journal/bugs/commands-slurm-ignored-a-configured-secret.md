# `plasmid slurm` ignored the secret in its `--config`

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A node with the configured secret could not join the job's nodes. They had the secret that travels unencrypted in `srun`'s standard input.

**Cause.** Only the command line was searched for `--secret-file`, and the one that was then added overrode the file's.

**Fix.** The file's secret is used. Its `join` and `advertise` are refused, as on the command line: with a shared secret, `join` would now merge the job's nodes into another cluster.

**Test.** `test_the_secret_and_the_seeds_of_a_config_file_are_not_passed_over`.

**Cost.** A job whose user cannot read the configured secret now fails, and says so.
