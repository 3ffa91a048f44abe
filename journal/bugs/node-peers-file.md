# Peers stayed unknown after an outage of DNS, and an empty list of them was accepted

Status: fixed.
Reproducer: `node_peers_stay_unknown_after_dns_was_down_at_the_start`

**How it showed.** A node that started while names did not resolve stayed alone until a SIGHUP, and called saved datasets lost. A SIGHUP that met `--peers` while it was being rewritten left the node with no peers.

**Cause.** Hosts were looked up only when the file was read, and a file with no names was no mistake.

**Fix.** `Reloader` looks unknown hosts up again after 1 s, and then at intervals that double up to 16 s, without reading the file. It refuses a list that has become empty.

**Test.** `test_a_peer_that_was_unknown_at_the_start_is_found_without_a_reload`, `test_a_list_of_peers_that_has_become_empty_changes_nothing`.

**Cost.** A node with an unknown peer keeps asking DNS. A node that is to be alone must list itself.

**Review.** By reading, an independent review checked the retries against a SIGHUP that comes meanwhile, and against a list that is a pipe. It found nothing.
