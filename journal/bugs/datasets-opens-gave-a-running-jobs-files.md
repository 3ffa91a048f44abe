# An open gave the files that a running job had added to the dataset

Status: fixed.

**How it showed.** By an independent review. A tool that ran as root wrote an index beside its input. While it had the dataset open, other opens on that node, and `plasmid get`, gave the index too.
A test that was written for the fix found that a directory which root had added stayed for good, if the node was not root's.

**Cause.** A node had one tree for each dataset, and modes do not bind root. The node [removed added files](datasets-added-files-were-given-on.md) only once nobody had the tree open, and only those that it could.

**Fix.** A check that finds additions leaves that tree to those who have it open, and makes a new one of hard links to the same files. A directory whose time has changed, though nothing is missing, counts too, since a tool's temporary files come and go.
A former tree goes at the first check after its last user has gone, or with the dataset. An open whose tree [goes before it has locked it](datasets-open-gave-an-emptied-tree.md) asks again, and for a check.
Without that check, an independent tester saw one in six opens with `verify=False` fail while a former tree was being removed.

`plasmid run` and `plasmid get` list the tree after the open, and `get` copies only what it has listed. They first judged that listing by the directories' times, which [was wrong](commands-get-missed-a-file-cleaned-during-the-open.md).

**Test.** `test_an_unverified_open_whose_tree_has_gone_gets_a_new_one`, `test_what_a_running_tool_has_added_to_a_dataset_is_not_given_to_another`, `test_jobs_that_each_add_an_index_share_the_files_and_leave_nothing`,
`test_a_job_whose_temporary_files_come_and_go_is_left_a_tree_of_its_own`, `test_an_added_directory_that_the_node_cannot_remove_is_not_given_on`,
`test_a_get_leaves_out_what_another_job_adds_as_it_starts`, `test_a_get_leaves_out_what_another_job_adds_while_it_copies`.

**Cost.** None unless a tool adds files. Then each new tree takes about 210 bytes of the kernel's memory for each file, which no budget counts, so a machine that is short of memory refuses the open with `StoreFull`.
The links change the files' ctime, as restoring their modes did before. The Snakemake plugin takes a new tree for a new version, so the next job waits for the one that has added files.
[Jobs that began before the addition](datasets-overlapping-jobs-see-added-files.md) still see it.

**Review.** An independent tester found that `get` copied a file that was added during the node's check, and that parallel jobs which each added one failed each other. [Both are fixed](commands-get-missed-a-file-cleaned-during-the-open.md).
