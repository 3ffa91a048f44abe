# A scatter landed on another node than it named

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** With one DNS name for all nodes in `--join`, each node called itself by that name. And when two pods swapped addresses, a name in `--peers` kept its old address for good.

**Cause.** Each node mapped names to addresses for itself, from its options and its last look-up. A worker also kept each look-up for ever.

**Fix.** A node takes no name from `--join`. The catalog records each member's own name with its address, and gives each text to one member. A worker keeps any other look-up for a second. See [the decision](../members-in-the-catalog.md).

**Test.** `test_a_node_that_listens_on_all_takes_no_name_from_its_join`, `test_two_nodes_cannot_advertise_one_host_name`, `test_names_follow_their_nodes_when_those_swap_addresses`, `test_a_worker_looks_up_again_a_name_that_no_member_has`.
