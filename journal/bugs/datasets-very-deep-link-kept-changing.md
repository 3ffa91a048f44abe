# A tree with a link to a very deep file "kept changing"

Status: fixed.

**How it showed.** An independent tester of operations found it. An open of untouched files failed if a link led, through other links, to a directory whose real path had over 4,096 bytes.
It was a regression from [the comparison of the directories on a link's way](datasets-busy-directory-mixed-versions.md). No release has it.

**Cause.** The loader looked each directory up by its whole real path, and took `ENAMETOOLONG` for a rename.

**Fix.** A path that is too long for one system call is looked up in parts.

**Test.** `test_links_may_lead_deeper_than_one_path_can_name`.

**Cost.** None.
