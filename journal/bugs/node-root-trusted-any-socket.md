# Root's workers trusted a socket that another user had put in `/tmp`

Status: fixed.

**How it showed.** By an independent review. The documents' line for Slurm puts the socket at a name in `/tmp` that anyone can guess. A worker of root's gave its data to whoever had taken that name, and would unpickle his answers.

**Cause.** Root was exempt from the check of the socket's user, so that it could administer every node.

**Fix.** Root too refuses another user's socket in a directory that all can write to, unless `$PLASMID_NODE_UID` names him. [A planted directory was a second case](node-root-trusts-a-planted-directory.md).

**Test.** `test_root_does_not_trust_another_users_socket_in_a_public_directory`.

**Cost.** `sudo plasmid top` on a user's socket directly in `/tmp` needs that variable.
