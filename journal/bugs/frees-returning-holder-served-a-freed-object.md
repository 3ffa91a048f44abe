# A holder that returned while the catalog was away served freed objects

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** The holder was cut off during the free. The catalog and the founder died, and the cut healed. Four timeouts later the holder served all 12 objects, while another node raised `ObjectFreed`.

**Cause.** A holder learnt of missed frees only from the catalog and the steward. Two timeouts after its return it took all its copies for current, whether or not either had answered.

**Fix.** Its copies stay unproved until the catalog has answered. While that is away, the first read of each asks the members. If no member in reach knows of the free, the copy is still served, as promise 11h asks.

**Test.** `test_a_holder_that_returns_without_the_catalog_asks_the_members_about_frees`.

**Cost.** On such a node, the first read of each copy takes one round of questions to all members.
