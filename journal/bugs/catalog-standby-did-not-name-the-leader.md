# A standby did not say where the leader was

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** After the manual's move to etcd, a catalog that the nodes did not know started first, and led. The known one stood by, and every call on jobs raised for good, while both gave 200 for `/health`.

**Cause.** A standby sent nodes away with no address, and etcd had none.

**Fix.** The key `leader` ends with the leader's addresses, which are those of its interfaces if it listens on all. A standby passes them on. A node uses them if it knows no other catalog, or has had none for a timeout, since a further address slows each failover. At first the dead leader counted as another catalog, so calls raised at the next takeover, as a second tester (a model) showed. A new word now replaces the last at once.

The other way was for a standby that nodes dial to take over from a leader that has none. It needs no addresses, but strands some nodes as soon as one has found the leader.

**Test.** `test_nodes_that_know_only_a_standby_find_the_leader`, `AStandbysWord.ReplacesTheLastLeaderAtOnce`.

**Cost.** Only nodes and catalogs of protocol 37 do this.
