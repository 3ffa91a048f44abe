# A node waited for ever for an address that DNS had dropped

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** The name in `--join` first gave a stale address. After the correction, `jobs` went on raising `NodeUnreachable`.

**Cause.** The stale address stayed among those that had to answer before the node could found a cluster.

**Fix.** Nothing is founded. While a node has no catalog it looks its names up again, and the result replaces the earlier one. See [the decision](../members-in-the-catalog.md).

**Test.** `test_the_name_in_join_is_looked_up_until_the_node_has_joined`, `test_a_member_follows_its_catalog_to_a_new_address`.
