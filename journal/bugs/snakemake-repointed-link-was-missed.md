# Snakemake kept old results after a link was pointed at another release

Status: fixed.

**How it showed.** An independent tester of the operator's tools found it. The input was a link, `/refs/current`. After it was pointed at a release that had been downloaded earlier, Snakemake had "nothing to be done". Without the plugin it reran the rule.

**Cause.** The plugin gave the time of the newest file that the link led to, and never that of the link.

**Fix.** Each link's own time counts too. As in Snakemake itself, a link among the directories above the input does not.

**Test.** `test_a_link_that_is_pointed_at_older_files_reruns_the_rule`.

**Cost.** One more `lstat` for each file, when a workflow is planned. To make a link anew reruns its rules, as it does without the plugin.
