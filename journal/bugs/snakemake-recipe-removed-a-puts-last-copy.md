# The Snakemake recipe let `--forceall` remove the last copy of a freed put

Status: fixed.

**How it showed.** An independent tester (a model) found it. The manual said that the put was no longer needed. A forced run then removed the copy on disk, and could not fetch it again.

**Cause.** That copy was a rule's output, which Snakemake removes before it runs the rule.

**Fix.** The rule keeps the copy in a place that Snakemake does not know, and its output is hard links to that. `protected()` would instead make the files read-only, and with them all that later rules copy from them.

**Test.** `test_a_put_that_was_fetched_and_then_freed_survives_a_forced_run`.

**Cost.** Snakefiles need the new rule, and a filesystem with hard links.
