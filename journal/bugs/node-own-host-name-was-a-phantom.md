# A node took its own host name in `--peers` for another node that was down

Status: fixed.

**How it showed.** An independent tester of operations found it. With the sample `node.toml`, host names in `--peers` and Debian's stock `/etc/hosts`, `plasmid status` showed each node's own machine as down. A scatter to `store.nodes()` failed, and each listing took 2 s.

**Cause.** Debian resolves a machine's own host name to 127.0.1.1, which was not the address that the node had chosen as its name.

**Fix.** On a node whose name is not on loopback, a host name in `--peers` that resolves to loopback, with the node's own port, stands for that node. Workers [take the address from their node](client-kept-a-replaced-nodes-address.md).

**Test.** `test_a_node_knows_its_own_host_name_though_that_resolves_to_loopback`.

**Cost.** None.
