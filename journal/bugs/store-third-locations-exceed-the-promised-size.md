# A detached object with several copies takes more heap than the 170 bytes that are promised
Status: fixed.
Reproducer: none; it is the price of [a fix](store-full-heap-puts-off-repairs.md).

**How it showed.** A cgroup with 170 bytes for each of 300,000 detached objects with `copies=2` refuses the last of them, with `StoreFull`. Nothing is lost.

**Cause.** A record has room for two locations, and a repair needs a third. That takes 64 bytes, which the put takes in advance.
An object that is scattered with one copy takes nothing in advance. So, by reading, the drain of its second holder can fail while its owner's heap is full, which loses nothing either.

**Fix.** None yet. To take the bytes only at the repair was tried, and left a full node's objects unrepaired, which is worse.
Four locations in each record would take 8 bytes more, of every object, and would last for only two repairs.

**Test.** `test_the_promised_size_holds_detached_objects_with_two_copies` is expected to fail.

**Cost.** None.

**Later fix.** A record has four locations after all. Every record takes 8 bytes more, and one of two copies 56 less. On a steward whose heap is quite full, such an object has room for two repairs, where it had four. Objects with more copies take the 64 bytes as before.
