# A running worker kept a peer's old address after the machine had been replaced

Status: fixed.

**How it showed.** An independent tester of operations found it. A machine came back under its host name with a new address, and was added by a reload. The nodes used the new address, but a worker that had used the name before got `NodeUnreachable` for as long as it was connected. By reading, its objects went to any other node that had taken the old address.

**Cause.** Each worker looked a name up once, by itself, and the node told it only of changes to the names.

**Fix.** The node sends each peer's address with its name, at the start and after any change, and the worker goes by that. It looks up only other names.

**Test.** `test_a_worker_follows_a_peer_to_its_new_address`.

**Cost.** `Welcome` and `Members` carry the addresses. A name that is not in `--peers` is still looked up only once.
