# Another user's link on the way to a socket or a secret went unseen

Status: fixed.

**How it showed.** A tester found it in two places. With `~/scratch` linked to `/tmp/alice`, which did not exist yet, another user linked `/tmp/alice` to his home. Workers, root's too, then trusted his node, and he read what they put.
And once a cleaner had removed a secret in `/tmp`, he linked its name to a public file of root's. The next SIGHUP took that for the secret, and he read a dataset despite `--encrypt`. That takes `fs.protected_symlinks=0`, the kernel's default.

**Cause.** Both checks looked at a path as it is written and at where it ends, and at nothing between. The review of [the reload's check](node-reload-after-cleaning.md) had missed that.

**Fix.** A path is resolved name by name. It is public if any directory on the way is. At a reload, all on the way must belong to those who owned something there at the start, and the way must end at the file that was opened.
A hard link has its file's owner, so one in a public directory is refused too.

The first fix walked a relative path from `/`. Another tester found that a node started below a home that it cannot search then refused every reload. The walk now begins where the kernel's does.

**Test.** `test_relative_files_are_reloaded_below_a_directory_that_the_node_cannot_search`, `test_a_socket_whose_path_only_passes_through_a_public_directory_is_not_trusted` and `test_a_link_that_has_taken_the_place_of_a_secret_in_tmp_is_not_read`.

The tester's script started the stranger's node in root's own session, which root [still trusts](node-root-trusted-any-socket.md). With a session of its own, root refuses it now, and did not before.

**Cost.** Such a worker needs `PLASMID_NODE_UID` for another user's node. A secret file or `--peers` directly in `/tmp` cannot be reloaded while it has a second hard link.
