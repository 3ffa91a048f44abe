# A node in a pod took its workers for itself

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `StoreFull` said that datasets held a worker's memory, and `plasmid status` listed a worker's waiting calls as the node's.

**Cause.** A process in another PID namespace has the id 0, which also stood for the node's built-in workers.

**Fix.** Such a worker gets -1 inside the node, and is called a worker in another container.

**Test.** `test_a_node_in_a_pod_does_not_take_its_workers_for_itself`.

**Cost.** None.
