# Root's workers trust a directory that another user has made under `/tmp`

Status: open.

**How it showed.** By an independent review. If root's worker is given `/tmp/job/node.sock`, and another user has made `/tmp/job` first, it connects to his socket. Any other user's worker refuses. The default socket is not affected, since the state directory's owner is checked.

**Cause.** That looks exactly like root looking at a user's own node in that user's own directory.

**What was tried.** [A socket directly in a public directory](node-root-trusted-any-socket.md) is now refused. Refusing this case too takes one line in `could_be_planted`, but ends the documented use, on which `node_dies_when_it_cannot_start_a_thread` also relies. Root should keep `--socket` under `/run`.

**Test.** `test_root_does_not_trust_a_directory_that_another_user_has_made_in_a_public_one`, expected to fail.

**Cost.** None.
