# `up`, `down` and `connect` used a state directory that they had not checked

Status: fixed.
Reproducer: `security_other_user_slips_past_the_state_directory_check`

**How it showed.** Another user kept renaming a directory to `/tmp/plasmid-UID` and away. `plasmid down` then killed a process of his choice, and root's `connect()` went to his socket. `up` and `down` also removed any `plasmid-cluster` in `$PLASMID_STATE_DIR`, whoever had made it.

**Cause.** The check passed a path that did not exist, and its callers then used whatever had appeared there.

**Fix.** `layout.cluster_directory()` gives a path only after it has seen the directory, owned by this user, under parents in which no other user can rename it. From then on nobody else can change what the path means, which also covers the nodes, to which it is passed as text. `down` removes only the names that `up` makes, and only beside a well-formed record of processes. The janitor of temporary directories checks the owner too, and follows no link.

**Test.** `test_a_state_directory_that_appears_after_the_check_is_not_used`, `test_a_state_directory_that_others_could_rename_is_refused`, `test_a_directory_that_up_did_not_make_is_left_alone`, `test_down_leaves_a_file_that_a_user_has_put_among_the_clusters`, `test_a_janitor_follows_no_link_that_has_taken_its_directorys_name`.

**Cost.** A `$PLASMID_STATE_DIR` under another user's directory, or under one that a shared group can write to without the sticky bit, is now refused.

**Review.** By reading, an independent review checked `/tmp`, `$XDG_RUNTIME_DIR`, a job's scratch directory and a user namespace, which all pass. Where `/tmp` lacks the sticky bit, as in many containers, `connect()` spoke of an unsafe directory that did not exist. It says again that no node is running: `test_with_no_state_directory_there_is_no_node_whoever_can_write_to_its_parent`. `up` still refuses such a `/tmp`.
