# Serving many readers took a node's heap, whatever was left
Status: fixed.
Reproducer: none; it was found while [the records of detached objects](store-holders-of-detached-objects-take-heap-unasked.md) were being bounded.

**How it showed.** Twenty nodes gathered 135,000 small objects from a full node at once. Its cgroup's usage rose by 8 MiB, far beyond the 10 KiB for each connection that docs/memory.md gives. Hundreds of readers would get it killed.

**Cause.** Three queues had fixed bounds, and did not ask the `HeapBudget`: 2,048 grants of each reader, 65,536 popular objects, and 4 MiB of reports for each owner.

**Fix.** A reader starts with at most 128 open grants. The holder shares a sixty-fourth of its heap among all its readers, and tells each its share in a `GrantLimit`. The table of popular objects grows only while half the heap is left.
Beyond 64 KiB, messages for an owner are kept only if there is heap for them. Their senders are asked to repeat the others, as they already were at 4 MiB.

**Test.** `HeapForPeers.*`, and `test_readers_of_detached_objects_do_not_make_a_full_node_grow`.

**Cost.** The first large gather of small objects on a connection may take one more round trip. A holder with little heap and many readers serves small objects more slowly, and refers fewer readers to relays. Protocol: `GrantLimit`.

**Review.** An independent review had 150 nodes gather 6,000 objects each from a full node at once, under cgroup version 1. None failed, and the cgroup kept 5 MiB. [Unread replies](store-unread-replies-got-their-node-killed.md) had the same mistake.
