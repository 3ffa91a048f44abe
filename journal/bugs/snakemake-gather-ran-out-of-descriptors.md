# A Snakemake rule with more than 336 inputs failed with "Too many open files"

Status: fixed.

**How it showed.** An independent tester of the commands found it, with a rule that merged 400 samples under the usual soft limit of 1,024 descriptors.

**Cause.** Each link keeps three descriptors, for its locks.

**Fix.** Once the links take half of the soft limit, the plugin raises that limit as they grow, up to the hard one.

**Test.** `test_a_rule_has_more_inputs_than_the_soft_limit_on_descriptors_allows`.

**Cost.** The jobs of such a workflow inherit the higher limit.
