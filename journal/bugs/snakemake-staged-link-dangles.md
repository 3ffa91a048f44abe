# A link that a Snakemake rule makes to its input dangles after an eviction

Status: fixed in version 2.0. All before **Fix** describes version 1.1.

**How it showed.** An independent tester of the clients found it. A rule staged its input with `ln -sr`, and a second rule's input evicted that dataset. A third found only dangling links, wrote an empty output and succeeded. After a node's restart, finished rules ran again.

**Cause.** `ln -sr` resolves the plugin's link, and so links into `/dev/shm`. A dataset is kept only while a running job names it as an input.

**What was tried.** When a job succeeded, the plugin redirected such links to the master copy (45d29663). That mended the tester's cases, and cluster jobs, groups and shadow rules. It was undone, and no release has it.
`cp -r` and `cp -a` [copy the plugin's link](snakemake-directory-is-a-link.md), and the tester showed that a later rule which cleaned that "copy" then deleted files of the master copy, with status 0.

A second version redirected only relative links, and none of a job that had a copied link among its outputs. It passed both of the tester's scripts. But `ln -sr` to a copied link elsewhere looks exactly like `ln -sr` to the input, so it could still lead a write to the master copy.
A link to reference data that nobody asked for is worse than one that dangles. And a put has no master copy to link to.

Three other ways were ruled out by reading. To replace the link with a copy would write a reference genome to the shared disk once for each sample. To keep the dataset open would fill the store, and would not outlast the run.
To fail the job would have Snakemake delete all its outputs, though the link may never be used.

**Fix.** The plugin has gone. A rule's input is a plain path, which `plasmid run` [covers](../covers.md), so a link leads to the master copy.

**Test.** `test_find_tar_cp_and_links_give_results_that_outlast_the_nodes_copy`.

**Cost.** The plugin warns of each such link. For that it lists the outputs of each job that has one of its inputs, and wraps the scheduler's `finish_callback`, which is not part of the interface for storage plugins.
