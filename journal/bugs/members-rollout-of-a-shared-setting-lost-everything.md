# A rolling change of the encryption or the secret lost every object

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A `helm upgrade` gave the catalog and the nodes `--no-encrypt`. Each new pod was ready, the old nodes drained into each other, and the last was killed with all 30 objects.

**Cause.** A node was ready as soon as the catalog had admitted it, though every old member refused its dials.

**Fix.** A node tells `/health` and systemd that it is ready only once it has tried its neighbours, and none refuses it for a setting. It also dials the 32 latest members that are down, or that were retired on the report of a node that they refused. A member that stops refusing, even by falling silent, is forgotten after a timeout.
Only a start waits. Kubernetes replaces unready pods of a DaemonSet all at once, so the old nodes must stay ready.

**Wrong guess.** At first any retired member counted. Another tester showed that a node of another cluster at such an address then kept every new node from being ready.

**Test.** `test_a_node_is_not_ready_while_a_member_refuses_it` and `test_a_stranger_at_a_retired_members_address_blocks_nobody`.

**Cost.** A life's row and `Retire` have one more field. While some member is down, a new node is ready up to 1 s later.
