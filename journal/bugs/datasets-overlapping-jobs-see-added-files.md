# A job sees the files that a running job has added to a dataset

Status: open.

**How it showed.** By an independent review. A tool that ran as root wrote an index beside its input. While it had the dataset open, other opens on that node, and `plasmid get`, gave the index too.

**Cause.** A node has one tree for each dataset, and modes do not bind root. The node [removes added files](datasets-added-files-were-given-on.md) only once nobody has the tree open.

**Why it is not fixed.** Removing them at once would take a running tool's files away, and refusing the open would let one job fail all others. A second tree of hard links would help only later opens: to part jobs that
began before the addition, each open would need a tree of its own, whose inodes no budget counts. A read-only mount takes root. These were weighed and not built. The dataset's own files are right, and other nodes never get the added ones.

**Test.** `test_what_a_running_tool_has_added_to_a_dataset_is_not_given_to_another`, expected to fail.

**Cost.** None. Give a container its inputs read-only.
