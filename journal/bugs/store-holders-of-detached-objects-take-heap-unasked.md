# The records of detached objects grow with their readers, whatever heap is left
Status: open.
Reproducer: none; an independent review of the heap's budget found it.

**How it showed.** A node was filled with 140,000 small detached objects until it refused more. Thirteen other nodes read most of them, and its heap grew from 30 to 44 MiB, which left 4 MiB of its cgroup. More readers would get it killed.

**Cause.** A node is the owner of its detached objects, and lists each node that has a copy. A holder's report cannot be refused, since the holder's lease rests on the answer.

**Fix.** Only in part: new primaries leave 80 bytes for each detached object, which was enough for those thirteen, and docs/memory.md counts the readers. To leave holders unlisted would need each free to go to every node, which takes more heap still. That was not built.

**Test.** `test_readers_of_detached_objects_do_not_make_a_full_node_grow`, which is expected to fail.

**Cost.** None.
