# A `chmod` of a directory above a master copy made an untouched file "keep changing"

Status: fixed.

**How it showed.** An independent tester of the commands found it. While other jobs ran `chmod g+rx` on a project's directory, or put its time back as `rsync -a` does,
`plasmid run` exited with 125 for an input below it. It was a regression from [the check of the directories on the way](datasets-exchanged-directory-mixed-versions.md).

**Cause.** A scan looked up each file by its whole path, so it had to rule out a rename of any directory up to `/`. It took a new ctime with the old mtime for one, and a `chmod` gives the same.

**Fix.** A scan takes the way to the root once, and looks up each entry in its open directory. Nothing above the root can then mix two versions, and nothing there is compared.
Only links below the root still take ways of their own. A directory on such a way counts as renamed only if its parent has changed too.

**Test.** `test_a_chmod_of_a_directory_on_the_way_fails_no_open`.

**Cost.** A scan holds one descriptor for each level of the tree. The load of a tree with links waits out the clock's tick if any directory on their ways has lately changed.
It also started again if one of those had a `chmod` while its parent changed. [A later fix](datasets-busy-directory-mixed-versions.md) ended both.

**Wrong guesses.** None.
