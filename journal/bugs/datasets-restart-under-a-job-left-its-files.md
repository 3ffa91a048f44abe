# A restart under another user's job left its input in `/dev/shm`

Status: fixed.

**How it showed.** A tester drained and restarted a node with the systemd unit's settings while a job ran. Ten timeouts after the job had ended, its 50 MiB were still there, outside any store. Root's `plasmid sweep` and `rm -rf` left them.

**Cause.** The stop and the next start rightly skip a tree that is in use. A job sweeps as it ends, but only its own user's files, and it cannot remove immutable ones. The new node swept again only at its next dataset.

**Fix.** A node with `--group` or `--immutable-datasets` sweeps such directories once a second, until they have gone. While no node runs, they stay until the next start, as promised.
Root's sweep still keeps to root's own files, since it would otherwise remove by path in a tree that another user can change.

**Test.** `test_a_node_removes_its_predecessors_files_once_another_users_job_has_ended`. Its first form ran as root and passed without the fix, since any node that another test starts sweeps root's files.

**Cost.** One thread, for as long as such files are left.
