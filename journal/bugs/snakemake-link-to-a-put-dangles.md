# A link that a Snakemake rule makes to a put dangles after an eviction

Status: open.

**How it showed.** It is what is left of [the dangling links to inputs](snakemake-staged-link-dangled.md). A rule links to a dataset that was put, and a later rule finds no files there once the node's copy has gone, or if it runs on another machine.
The same holds for a link to files whose master copy changed during the job, and for a `directory()` output that is itself a link.

**Cause.** A put has no path that outlasts a node's copy. And Snakemake writes a timestamp into each directory that is an output, which would change the master copy for all its readers.

**What was tried.** The plugin warns of each such link. For a `directory()` output, a real directory of links to the master copy's entries was built and worked. It was dropped, since `find out/ -type f` would see no files in it, and does without the plugin.
For a put, three ways were ruled out by reading only. To replace the link with a copy would write a reference genome to the shared disk once for each sample. To keep the dataset open would fill the store, and would not outlast the run.
To fail the job would have Snakemake delete all its outputs, though the link may never be used.

**Test.** `test_a_link_that_a_rule_makes_to_a_put_outlasts_the_copy`, expected to fail, and `test_a_rule_that_links_to_a_put_is_warned`.

**Cost.** None. Copy the input, or give it to the later rule too.
