# `plasmid stop` exited with 0 though objects were lost

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** With `--drain-time` and the only other member frozen, the node left 100 last copies behind, and the command printed "Stopped". And two overlapping runs on a cluster of two nodes lost everything, with no fault at all.

**Cause.** The command took the socket's disappearance for success. The node treated the request as a SIGTERM, and signals to all members add up to a stop of the whole cluster, which discards its data.

**Fix.** The node answers the command just before it exits, with its outcome. Only signals add up to a stop of the cluster: a node that was asked to stop stays for its last copies.

**Test.** `test_a_stop_that_leaves_last_copies_behind_fails` and `Departures.ThatWereRequestedNeverAddUpToAStopOfTheCluster`.

**Cost.** The command now exits with 3 where the node does. A node of release 3.0 does not tell its outcome.
