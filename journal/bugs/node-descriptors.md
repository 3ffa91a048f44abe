# Connections took every descriptor, and peers had no turns at them

Status: fixed.
Reproducer: `security_strangers_keep_a_secret_from_being_withdrawn`, `scale_idle_links_keep_datasets_from_opening`

**How it showed.** With `ulimit -n 1024`, a thousand idle strangers kept a SIGHUP from withdrawing a secret. They, or the node's own idle links, also failed every dataset, and `plasmid top` showed all nodes as down. With 80 peers and 4 spare descriptors, gathers raised `OwnerDied` for healthy owners.

**Cause.** Connections were closed only when an accept or a dial found no descriptor, so nothing was left for other threads. A dial that found none rested for a tick and then competed anew, and a link that was in use was never closed.

**Fix.** Peers, HTTP clients and surveys each leave half as many descriptors free as they hold, up to 128. Dials wait in one line, alternately with callers. Each takes the descriptor of a stranger that has said nothing for 100 ms, of an idle link, of a dial that has stalled, or of a busy link that has had a tick. A node that lacks 16 spare descriptors refuses to start.

**Test.** `test_strangers_leave_descriptors_for_a_reload_and_a_dataset`, `test_idle_links_leave_descriptors_for_a_dataset`, `test_silent_peers_keep_no_descriptor_from_one_that_answers`, `test_a_node_with_too_few_descriptors_to_work_does_not_start`.

**Cost.** Up to 128 fewer descriptors for links, and a few more system calls for each new connection. When descriptors are short, a busy link may be reset once in a tick.

**Review.** An independent review made all nodes short of descriptors at once, plain and encrypted. That showed [a deadlock of dials](node-dials-kept-callers-out.md), which this fix had made worse. It is fixed.
