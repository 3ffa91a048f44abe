# Nodes and workers trusted a dataset's directory by its name

Status: fixed.
Reproducer: `security_other_user_takes_over_a_cleaned_dataset_directory`, `security_node_makes_a_worker_delete_any_directory`

**How it showed.** After `/dev/shm` was cleaned, another user made a directory with the name of a running node's, and could read and replace each new dataset. And a program that posed as a node made root's `plasmid get` remove a directory of its choice.

**Cause.** The node checked its directory only when it made it, and then worked by path. A worker swept, and wrote into, whatever path its node named.

**Fix.** `os::DatasetHome` is opened without following links and checked once, and all work goes through its descriptor. A node whose directory has lost its name makes another. A worker accepts only `/dev/shm/plasmid-datasets-*`, owned by the user at the other end of its socket and writable by nobody else, and fills only regular files of that user. A sweep ignores any other path. A dataset's parts now have mode 0600, or 0660 with `--group`, instead of 0666.

**Test.** `test_a_node_makes_no_dataset_in_a_directory_that_has_taken_its_name`, `test_a_worker_reads_no_dataset_from_a_directory_that_has_taken_its_name`, `test_a_worker_touches_no_directory_just_because_a_node_names_it`, `test_the_parts_of_a_dataset_are_not_writable_by_all`.

**Cost.** Three more system calls for each open.

**What no check can do.** A command that already has a path reads whatever is there, once a cleaner has removed the files under it. Each dataset's directory now has a random name, so an intruder must first see that path. A member of `--group` can still truncate a part, since it must be able to write it and named files cannot be sealed. It can equally truncate the store, and SECURITY.md trusts it with the node.

**Review.** By reading, an independent review followed each path of the node and of the worker, and found none that escapes the check. It could not close [the case of a path that was given earlier](node-path-after-cleaning.md), which stays open.
