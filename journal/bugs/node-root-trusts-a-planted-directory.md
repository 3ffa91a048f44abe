# Root's workers trusted a directory that another user had made under `/tmp`

Status: fixed.

**How it showed.** By an independent review. If root's worker was given `/tmp/job/node.sock`, and another user had made `/tmp/job` first, it connected to his socket. Any other user's worker refused.

**Cause.** [Root looked only at the socket's own directory](node-root-trusted-any-socket.md), so that it could use every user's node.

**Fix.** Root refuses as others do, with one exception for a socket in a directory that is not itself public: a node that root has started. That is the worker's child, or a process of its session, which no stranger can join. Nothing changes outside public directories, as under `/run`.

**Test.** `test_root_trusts_no_strangers_directory_in_a_public_one`. `node_dies_when_it_cannot_start_a_thread` still connects.

**Cost.** To use a person's node under `/tmp`, root must set `$PLASMID_NODE_UID`, as the error says. Root still trusts other users' programs that it runs in its own session.

**Review.** At first root trusted service accounts too, and so whoever had broken into a web server. An independent review removed that: a service's socket belongs under `/run`. The other exception stays, since
no stranger can bring it about, and since that is how root starts a node as another user.
