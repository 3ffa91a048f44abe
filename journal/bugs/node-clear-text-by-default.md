# Data crossed the network in clear text by default, even beside Dask's TLS

Status: fixed.

**How it showed.** An independent review recorded loopback under a Dask cluster with `require_encryption`. With `plasmid.dask.Worker`, the 2 MiB of a result were on the wire in clear text. With Dask's own worker none were.

**Cause.** `--encrypt` was off by default, and the worker never asked whether its node had it. A sentence in the manual was the only guard.

**Fix.** A node that listens or is named beyond loopback encrypts unless it has `--no-encrypt`. A worker whose Dask uses TLS leaves a node that does not encrypt unused, and says so. It asks again whenever the node has restarted.
Its own node's setting is enough, since nodes that differ refuse each other. [The decision](../tls.md#the-default) has the alternatives.

An independent attempt tried 22 forms of the flag and the file, and Dask with mixed nodes, nannies, `replicate` and restarts. It found nothing.

**Test.** `test_a_node_beyond_loopback_encrypts_unless_it_is_told_not_to`, which records the link, `test_results_go_through_the_nodes_only_if_those_encrypt` and `test_nodes_that_come_back_with_the_other_setting_are_judged_anew`.

**Cost.** A cluster that does not opt out pays [for TLS](../../docs/performance.md).
