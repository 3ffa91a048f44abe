# An open dataset gave later files through a link to a directory

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A dataset had a link to a directory that was too large for the store, or in tmpfs, or its own parent. `open()` gave the index as it was and the genome as it is, with no `ESTALE`, and `files()` listed later files (D7).

**Cause.** The scan notes such a directory without its entries, and all that it had not noted was read as it is now. So were the links on the way there.

**Fix.** The open also notes those ways, and up to 20,000 entries beyond the copy. Any further entry gives `ESTALE` if its ctime is not older than the open.

**Test.** `test_nor_has_it_under_a_link_to_a_directory_that_has_no_copy`.

**Cost.** A `stat` for each such entry at `datasets.open`. Covers pay nothing.
