# A node gave datasets whose files had been removed from /dev/shm

Status: fixed.
Reproducer: `datasets_removed_files_go_unnoticed`

**How it showed.** After a cleaner had removed old files, opens gave a directory that lacked them. After the whole directory had gone, every open and
put failed until a restart.

**Cause.** An image was trusted for ever once it was whole, and the directory of datasets was made only once.

**Fix.** The check at each open also compares the tree with the manifest, and makes what is missing again from the pages that the node has mapped, in
a new directory if need be. If that fails, a path is loaded again. A put's copy stays, since it may be the last: the open fails, and other nodes can
still fetch it. A large file that was truncated counts as damage, and is not read.

**Test.** `test_files_that_a_cleaner_has_removed_are_made_again`, `test_a_last_copy_whose_files_cannot_be_made_again_is_kept`,
`test_an_open_does_not_read_a_truncated_copy`.

**Cost.** One `lstat` for each file at each open. Making a large file again takes its memory twice for a moment, or for as long as a command still has
the old one open.

**Review.** By reading, an independent review found that mending unlinks what is in its way, and writes through no link.
