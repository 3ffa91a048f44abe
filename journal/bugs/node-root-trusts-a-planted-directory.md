# Root's workers trusted a directory that another user had made under `/tmp`

Status: fixed.

**How it showed.** By an independent review. If root's worker was given `/tmp/job/node.sock`, and another user had made `/tmp/job` first, it connected to his socket. Any other user's worker refused.

**Cause.** [Root looked only at the socket's own directory](node-root-trusted-any-socket.md), so that it could use every user's node.

**Fix.** Root refuses as others do, with two exceptions for a socket in a directory that is not itself public. One is a node that root has started: the worker's child, or a process of its session, which no stranger can join. The other is a service account: a uid below 1,000 with `nologin` or `false` for a shell. Nothing changes outside public directories, as under `/run`.

**Test.** `test_root_trusts_no_strangers_directory_in_a_public_one`. `node_dies_when_it_cannot_start_a_thread` still connects.

**Cost.** To use a person's node under `/tmp`, root must set `$PLASMID_NODE_UID`, as the error says. Root still trusts whoever has broken into a service account, and other users' programs that it runs in its own session.
