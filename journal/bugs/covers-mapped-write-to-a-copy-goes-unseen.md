# A write to the node's copy through a mapping fails no command

Status: open.

**How it shows.** An independent tester (a model) went into `/dev/shm` as root, mapped a covered file, and read and then wrote a page. The command read those bytes and exited with 0. No program is ever given such a name. The next open hashes the copy and replaces it.

**Cause.** The check of a cover goes by the copy's times, and tmpfs changes none for such a write.

**What was tried.** No fix was built. `--immutable-datasets` prevents the write. To have the node hash each input again at the end would find it, unless it has been undone or the node has died. That doubles each job's hashing, and makes a command's end wait for its node. It is the most promising.

**Test.** `test_a_write_to_the_nodes_copy_through_a_mapping_is_noticed`, expected to fail.
