# A write to the node's copy through a mapping failed no command

Status: fixed.

**How it showed.** An independent tester (a model) went into `/dev/shm` as root, mapped a covered file, and read and then wrote a page. The command read those bytes and exited with 0.

**Cause.** The check of a cover went by the copy's times, and tmpfs changes none for such a write.

**Fix.** A cover hashes each file that it gives to programs, just after the node has checked it, and again in every `check()`. The looks in mid-run still go by the times. [A write that is undone](covers-undone-write-to-a-copy-goes-unseen.md) before the check leaves no trace of any kind, and only `--immutable-datasets` prevents it.

**Test.** `test_a_write_to_the_nodes_copy_through_a_mapping_is_noticed`, for paths, puts, whole covers, a file that a cleaner has unlinked, and a node that has died.

**Cost.** Two more readings of the inputs from memory, on up to eight threads. On four shared cores, `plasmid run true` took 0.31 s in place of 0.17 with 1 GB in ten files, and 1.42 s in place of 1.08 with 20,000 small files. Those are medians of three. Each `Cover.run` pays half of that.

**Wrong guess.** We had meant to have the node hash again. But a command must outlast its node, and must not wait for a frozen one.
