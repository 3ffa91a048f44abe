# An overloaded node is late to notice a fault that only a ping would show

Status: open.

**How it showed.** By reasoning, when [probes were rationed](../failure-detector.md#revisited-an-overloaded-node-rations-its-probes), and then in the simulator's experiment `cut-under-load`.
A get waits for a paused holder, whose kernel has acknowledged the grant. The two nodes are then cut off from each other alone, and the holder resumes. Three of eight gets failed late, the last after `1.42 T`.

**Cause.** An overloaded node presumes a party alive unless the view or TCP speaks against it. The view does not show a cut between two nodes, and TCP shows one only if something is sent.
The same holds for a proxy that swallows bytes, for a holder that loses its copy while a fetch waits for its turn, and for a frozen owner that nobody has used for `T`.
The party gets one of the two rationed pings of a tick after half a timeout at the soonest, or when the overload ends. Clusters of under 16 nodes never ration.

**Why it is open.** To be in time, each pair of nodes needs a packet about every 6 ticks. Those probes are what gave false errors under overload, and 2b comes first.
TCP keepalives could send such packets without waking either process. They were not tried.

**Test.** `test_an_overloaded_node_notices_a_partial_cut_in_time`, which is expected to fail.

**Cost.** None.
