# A link that a Snakemake rule made to its input dangled after an eviction

Status: fixed.

**How it showed.** An independent tester of the clients found it. A rule staged its input with `ln -sr`, and a second rule's input evicted that dataset. A third found only dangling links, wrote an empty output and succeeded. After a node's restart, finished rules ran again.

**Cause.** `ln -sr` resolves the plugin's link, and so links into `/dev/shm`. A dataset is kept only while a running job names it as an input.

**Fix.** When a job succeeds, the plugin looks for links in its outputs that lead into its inputs' copies. It redirects each to the master copy, if the files there still have the same names, sizes and times. That is where the link would lead without the plugin.
It does so before the scheduler hears of the job, so the copy is still open, and no later rule can copy the old link. [Some links cannot be redirected](snakemake-link-to-a-put-dangles.md).

**Test.** `test_a_link_that_a_rule_makes_to_its_input_outlasts_the_copy` and `test_a_link_to_an_input_is_not_redirected_to_another_version`. Cluster jobs, groups and pipes were tried by hand.

**Cost.** Later rules read the master copy through such a link, and can write to it, as without the plugin. The outputs of each job that has an input of the plugin are listed once. The plugin wraps the scheduler's `finish_callback`, which is not part of the interface for storage plugins.
