# A detached object took more heap than the 170 bytes that were promised
Status: fixed.
Reproducer: none; an independent review of the heap's budget found it.

**How it showed.** A cgroup with 170 bytes for each of 200,000 detached objects refused more after 140,000, with `StoreFull`. Nothing was lost.

**Cause.** The node is their owner too, so each has a second record: about 220 bytes in all. It also left 80 for the list of each one's holders.

**Fix.** Both records are smaller. A `Copy` takes 104 bytes where it took 128: its flags share a word with its size, an adopted one keeps its source in the storage that it does not use, and its slab is found by alignment.
An owner's `Record` takes 26 bytes where it took 67: two locations share a word, and the table keeps no keys (`DenseMap`). Nothing is left for holders, since [they can be declined](store-holders-of-detached-objects-take-heap-unasked.md).
A cgroup sized for 1,500,000 detached objects now holds 1,575,000.

**Test.** `test_the_promised_size_holds_detached_objects_too`, and `DenseMap.*` for the table.

**Cost.** A third location of an object takes 64 bytes, where it took 32. An owner finds a record through a tree, not a hash table; that was not measured.

**Wrong guesses.** That the two records would have to become one. For a time docs/memory.md asked for 300 bytes instead, which was a weaker promise and no fix.

**Review.** By reading, an independent review found no field that a size, a count of pins or a number of holders can overflow, and no pointer into the table that outlasts a change. It also ran the fuzzers of the core and the directory.
