# A detached object takes more heap than the 170 bytes that were promised
Status: open.
Reproducer: none; an independent review of the heap's budget found it.

**How it showed.** A cgroup with 170 bytes for each of 200,000 detached objects refused more after 140,000, with `StoreFull`. Nothing is lost.

**Cause.** The node is their owner too, so each has a second record: about 220 bytes in all. It also leaves 80 for the list of each one's holders.

**Fix.** None. docs/memory.md now asks for 300 bytes, which is enough, but is more than version 1.0 promised. The two records would have to become one; that was not built.

**Test.** `test_the_promised_size_holds_detached_objects_too`, which is expected to fail.

**Cost.** None.
