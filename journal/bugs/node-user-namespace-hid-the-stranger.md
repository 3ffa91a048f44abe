# In a user namespace, another user passed for root

Status: fixed.

**How it showed.** A tester ran `plasmid get -o /tmp/out` and `plasmid run --names` under bubblewrap. They followed another user's link, replaced the caller's own file, and exited with 0.
By reading, the same mistake let `down` and `connect()` use a state directory inside a stranger's, and let a worker that is itself unmapped trust a stranger's socket.

**Cause.** A user namespace shows every user that it does not map as 65534. So the link seemed to belong to the owner of `/tmp`.

**Fix.** That id names nobody unless the namespace maps all users. What it owns in a public directory is another user's, for outputs, state directories, sockets and reloads.
A worker's checks of a service's directory of datasets cannot tell users apart there either. That is a part of [a path after a cleaning](node-path-after-cleaning.md), which `--immutable-datasets` closes.

The first fix also refused the worker's own node. Another tester found that `LocalCluster` then hung in a container that runs as `nobody`. A node was then taken for the worker's own user's if the worker may send it a signal.
A third tester beat that by reusing a dead listener's process id, and found that `nobody` was still refused its own secret, outputs and state directory. Only an owner may open a file with `O_NOATIME`, so that now tells the caller's own entries. A fourth tester found that a link to the worker's own socket was refused.

For a while a socket had to pass both checks, one after the other. A stranger with a reused id beat that too, by moving any file of the worker's user into the socket's place after the connect.
The worker now opens the socket's file, checks that descriptor, and connects through it. The process id plays no part. A process outside the namespace can vouch for another user's socket by its device, inode and time of change, as `plasmid run` does for its command.

The same reading found that a node which ran as `nobody`, without a secret, took every user's connection on loopback for its own user's. Such a node now refuses to start.

**Test.** `test_nobody_in_a_user_namespace_can_use_a_cluster_of_its_own`, `test_a_user_namespace_does_not_pass_a_planted_link_off_as_the_directorys_owners`, `test_a_user_namespace_does_not_pass_a_planted_directory_off_as_roots` and `test_a_worker_in_a_user_namespace_takes_no_stranger_for_a_known_user`. For `nobody`'s own files, `test_nobody_in_a_user_namespace_reloads_a_secret_of_its_own`, and for the reused id, `test_a_reused_process_id_passes_no_stranger_off_as_nobody`. For the race, `test_a_file_of_nobodys_that_takes_a_planted_sockets_place_does_not_vouch_for_it`, and for the rest, `test_a_worker_in_a_user_namespace_trusts_only_the_very_socket_that_was_vouched_for` and `test_nobody_in_a_user_namespace_gets_no_node_without_a_secret`. A reload's refusal there has no test.

**Cost.** Inside such a namespace, root's own entries in `/tmp` are refused too. So are the caller's own links, pipes and unreadable files there, if it runs as 65534.
