# A lone node could not be drained onto its successor

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `plasmid drain` failed for want of a third node, after a put with the default number of copies.

**Cause.** The default had just been changed to record two copies, even on a lone node. A put made do with one, and a drain did not.

**Fix.** A drain does too, while only one other member stays. Datasets with the default get a share of their own, so an explicit `copies=2` still binds.

**Test.** `test_a_drain_to_the_only_other_member_makes_do_with_one_default_copy`.

**Cost.** In a cluster of two, such a drain leaves one copy until another node is in service.
