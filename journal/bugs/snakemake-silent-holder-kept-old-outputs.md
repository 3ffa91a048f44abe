# Snakemake kept outdated outputs while the holder of a put was silent

Status: fixed.

**How it showed.** An independent tester of the clients found it. A rule read a put and a file, and the file had changed. The put's holder was frozen while the workflow was planned. Snakemake skipped the rule, built later rules from its old output, and exited with 0.

**Cause.** The plugin said that the put did not exist. Snakemake uses the existing outputs of a rule that lacks an input, whatever its other inputs' times.

**Fix.** A put always counts as existing, and as older than any output. So a finished workflow has nothing to do, and a job that needs the put gets it or fails. If no node answers with it, the plugin warns once.

**Test.** `test_a_rule_is_not_skipped_because_the_holder_of_its_put_is_silent`.

**Cost.** A name that is mistyped, lost or freed gives a warning when the workflow is planned, and the error only when a job needs it. At first that error [stopped the whole run](snakemake-missing-put-stops-the-run.md). Snakemake no longer chooses another rule for lack of it.

**Wrong guesses.** To raise while planning would fail a finished workflow whose put has gone. An open cannot tell that from a silent holder while any node is down.
