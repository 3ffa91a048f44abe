# Lists were short beside one paused node if a second copy had gone with no life's end

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A founder was paused, and its object's other copy was found damaged, or had been evicted after all other nodes were drained. `refs` and `jobs` left the object out, with no error.

**Cause.** [Whole lists](../lists-by-audits.md) assumed that a copy goes only with a life.

**Fix.** A node that drops a damaged copy buries a life that never ran, at its own address, which counts until an audit. The only node in service claims that it makes do.

**Test.** `test_a_paused_founder_counts_if_the_other_copy_is_damaged`, `test_a_damaged_second_copy_hides_no_object_from_a_list` and `test_the_only_node_in_service_counts_though_it_saved_two_copies`.

**Cost.** Damage costs a tombstone and an audit, at most five times in `T` for each node.
