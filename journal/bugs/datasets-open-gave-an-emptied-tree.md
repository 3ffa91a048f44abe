# An open could give a former tree that had none of the dataset's files

Status: fixed.

**How it showed.** An independent tester found it while attacking [the fix that brought in former trees](datasets-opens-gave-a-running-jobs-files.md), which no release has. The node was not root's.
An opener was paused between the node's answer and its lock. Meanwhile a job of another user added a directory and ended, and a third open came. The paused open succeeded, with 0 of 5,000 files.

**Cause.** The third open made a new tree, and the node emptied the old one. It could not remove the added directory, so the tree kept its name, and the name was all that the opener checked.
A mount in the tree, or the node's death halfway through the removal, would have done the same.

**Fix.** A tree is renamed, under its lock, before anything in it is removed. The opener finds the name gone, and asks again.

**Test.** `test_a_tree_that_the_node_has_emptied_loses_its_name_though_it_cannot_be_removed`.

**Cost.** One `rename` for each tree that is removed. [What the node cannot remove](datasets-added-directory-cannot-be-removed.md) stays under a name that begins with `removed-`.

**Review.** The tester then found that opens with `verify=False` failed while a tree was being removed. They now ask again, with a check.
