# `plasmid run` saved its own temporary files with an output that linked to `$TMPDIR`

Status: fixed.

**How it showed.** By reading [the fix that makes mirrors](commands-linked-input-was-evicted.md), and then on a real node. One output linked to an input whose room was needed, and another linked to `$TMPDIR`. The run succeeded, and the second
dataset had a directory `plasmid-run-…` that the command had never made, with all of the first output in it. If one output had both links, the run mirrored its own mirror until a name was too long.

**Cause.** The run refused to make mirrors inside an output, but did not look at where the links in the outputs lead. A put follows them.

**Fix.** The run refuses to make mirrors under any directory that an output leads to.

**Test.** `test_a_run_makes_no_mirror_where_an_output_links_to`.

**Cost.** Such a run fails with status 125, and says that `$TMPDIR` is part of an output. Its outputs stay on disk. A run that makes mirrors lists its outputs once more.
