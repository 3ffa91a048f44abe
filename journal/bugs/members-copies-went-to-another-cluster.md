# Copies went to another cluster's node at a reused address

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A member vanished, and a node of another cluster with the same secret got its address. That node took copies, its cluster listed the job, and an end there freed the objects here.

**Cause.** Only view links checked the cluster, and by a digest of options.

**Fix.** The handshake of every connection carries the cluster's id, surveys included. A refusal is silence. See [the decision](../members-in-the-catalog.md).

**Test.** `test_another_clusters_node_at_a_dead_members_address_is_silence`, `Handshake.AnotherClusterOrAnotherLifeIsRefusedAndThatIsSilence`.
