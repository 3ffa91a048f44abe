# On NFS, a directory that another client had replaced was given as it had been, for up to a minute

Status: fixed.
Reproducer: `nfs_replaced_directory`

**How it showed.** After `mv hg38 old; mv next hg38` on one client, opens on another gave the old release for 30 s (10a).

**Cause.** The scan asked the server about the dataset's own directories, but not about those on the way to it. A client trusts its cached names until it next asks for their directory's times.

**Fix.** The scan resolves a path name by name, and asks for each directory's times before it looks in it. So it does for the way of each link, and so does the check at the end of a command.

**Test.** `test_a_directory_or_link_that_was_replaced_is_seen_at_once`, `test_a_replaced_directory_behind_a_link_of_the_dataset_is_seen`, `test_a_file_that_was_missing_is_found_at_once` and `test_a_command_fails_if_another_client_changes_its_input` (`make guest`).

**Cost.** One request to the server for each directory on the way, once in a scan.
