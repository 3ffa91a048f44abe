# An overloaded node is late to notice a fault that only a ping would show

Status: open.

**How it showed.** By reasoning, when [probes were rationed](../failure-detector.md#revisited-an-overloaded-node-rations-its-probes), and then in the simulator's experiment `cut-under-load`.
A get waits for a paused holder, whose kernel has acknowledged the grant. The two nodes are then cut off from each other alone, and the holder resumes. Three of eight gets failed late, the last after `1.42 T`.

**Cause.** An overloaded node presumes a party alive unless the view or TCP speaks against it. The view does not show a cut between two nodes, and TCP shows one only if something is sent.
The same holds for a proxy that swallows bytes, for a holder that loses its copy while a fetch waits for its turn, and for a frozen owner that nobody has used for `T`.
The party gets one of the two rationed pings of a tick after half a timeout at the soonest, or when the overload ends. Clusters of under 16 nodes never ration.

**Fix, in part.** The link to a party that is presumed alive gets TCP keepalives after 4 ticks, which wake neither process. One that goes unanswered ends the presumption. All eight gets now end within `0.88 T`.

**Why it is open.** The kernel counts whole seconds, so with `T` under 5 s the keepalive is too late. The other three cases need a ping, and those pings are what gave false errors under overload.
A starved node also [gives a frozen party up to four times as long](../failure-detector.md#revisited-a-starved-node-discounts-its-ticks), since a starved peer looks the same. All nodes give as long to one that has said that it cannot keep up. In all these, 2b comes first.

**Test.** `test_an_overloaded_node_notices_a_partial_cut_in_time`, and the same with a short timeout, which is expected to fail.

**Cost.** A keepalive every 2 s for each idle link that an overloaded node waits on.
