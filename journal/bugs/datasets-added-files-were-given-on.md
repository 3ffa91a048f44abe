# Files that one job had added to a dataset were given to the next

Status: fixed.

**How it showed.** By an independent review. A tool that ran as root wrote an index beside its input, or changed a file's time or mode. Later opens on that node, and `plasmid get`, gave those changes as part of the dataset.

**Cause.** The check at an open looked for each entry of the manifest, and compared only its bytes.

**Fix.** It also restores times and modes, and removes what the manifest does not name. Added files stay while any worker has the dataset open, since the tool may still need them.

**Test.** `test_what_a_tool_has_added_to_a_dataset_is_not_given_to_the_next`, and for a file that the node may no longer change, `test_a_put_can_be_opened_after_a_tool_has_given_its_files_away`.

**Cost.** Each checked open also lists the tree. Jobs that overlapped still saw what root had added, so [a new tree](datasets-opens-gave-a-running-jobs-files.md) has since taken the place of the removal.

**Review.** An independent review found that [the removal went into mounts](datasets-mounted-files-were-removed.md), which is fixed. By reading, it follows no link.
