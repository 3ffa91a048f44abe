# Every node keeps a view of the cluster, by five observers and flooding

2027-01-08. **Stands.** [The rules](../docs/membership.md) are in the manual. The [failure detector](failure-detector.md) still gives every verdict; the view only advises it.

## The problem
Each call and each owner found out for itself who was alive, and nothing remembered the answer.
- Long after a node had frozen, each new worker's first put with two copies still waited about 8 s for it.
- Once an owner's machine had left, its objects could not be freed, and no other node could be drained, for an hour.
- Each idle owner probed each of its holders, so 64 owners among 600 nodes cost their node 0.6 of a core.
- A node could be added only by editing a file on every other.

## The decision
A table of records that merge in any order, a few observers for each member, and gossip over the observers' own connections. SWIM gave the counter that refutes, Lifeguard
the rule that a slow node accuses nobody, and Rapid the rings of observers. Unlike Rapid there is no consensus on a view, since nothing that must be safe depends on one.

On real nodes (`plasmid bench members`, 32 cores, `T` = 10 s, commit 60369a1e, one run each). The times include one process asking each node in turn.

| | 1,000 nodes that join through one | 2,000 that all have `--peers` | Goal |
|---|--:|--:|--:|
| From the first start until every view is complete | 6.9 s, of which starting the processes took 4.6 | 41.8 s, of which 32.8 | 10 s for the first |
| An idle node, median and most | 0.06% and 0.08% of a core | 0.06% and 0.10% | 0.5% |
| Sockets of an idle node, of every kind | 14 | 14 | |
| Until all know of one frozen node | 7.2 s | 8.2 s | 10 s |
| Until all know of a tenth | 8.3 s | 10.8 s | 10 s for the first |

A tenth of 2,000 took longer than `T`, which is not traced. With all those nodes on 32 cores, some may have been behind, and so have counted no silence.

The main job is no slower. `crumbs` was run alternately with version 1.1 (e183981d), three times each:

| `--timeout` | Before | With the view |
|---|---|---|
| 600 s | 12.06, 10.46, 11.16 s | 10.22, 10.20, 10.27 s |
| 10 s | 19.45, 15.47, 17.31 s | 16.17, 17.62, 19.01 s |

The gap between the two rows was the detector's probes, which have since been [rationed](failure-detector.md#revisited-an-overloaded-node-rations-its-probes). Nothing ever read the mark of a node that was behind, so records no longer carry it.

## The options
These ran on the made-up clock of `tests/unit/membership/cluster.h`, with 400 nodes, `T` = 10 s and four trials. Each variant differs from the first row in one line, and none was committed.
The times are the worst until every node had every victim down. In the last two columns a random fifth of all pairs was cut for `3 T`, and nobody had died.

| Variant | Idle packets a second | One dies | A tenth | A third | Wrongly suspected | Packets a second during the cuts |
|---|--:|--:|--:|--:|--:|--:|
| **Five rings** (`kRings`) | 10 | 7.2 s | 8.3 s | 10.3 s | 22 | 73 |
| One ring | 2 | 7.0 s | 10.7 s | 15.0 s | 91 | 10 |
| Three rings | 6 | 7.3 s | 9.0 s | 10.6 s | 50 | 42 |
| Seven rings | 14 | 7.2 s | 7.6 s | 9.8 s | 8 | 109 |
| News waits for the next heartbeat, as in SWIM | 10 | 8.5 s | 9.1 s | 11.9 s | 37 | 15 |
| News goes out at once, with no limit on its rate | 10 | 7.2 s | 8.4 s | 10.2 s | 0 seen | 406 |
| An observer is replaced only once it is down | 10 | 7.2 s | 13.3 s | 19.9 s | 18 | 45 |

No variant found a living node down. Five rings leave 1.7 s to spare for a tenth, where three leave 1.0. A limit on the rate of gossip costs no time, and saves four fifths of the packets under partial cuts.
Replacing an observer as soon as it is silent is what meets the goal for a tenth.

These were decided by reasoning alone:

| Question | Choice | Why not the other |
|---|---|---|
| Who says *down*? | Each node, 10 ticks after it heard *suspect* | If *down* were gossiped, each half of a healed cluster would take over the other's verdict on its own members |
| How is *gone* ordered? | Tombstones are a set of their own | As a state of the record it has no total order: it must beat its incarnation's higher counters, and lose to another's lower ones |
| When is a member forgotten? | Beyond 16,384, by a logical stamp in its record | By age, nodes would forget at different times, and their comparisons would bring each other's records back |
| One link for a pair, or one for each observer? | For each observer, who dials it | A shared link needs rules for crossed dials, and a second node with the same name could answer on it |
| Observers in several racks? | Only by the hash | A rule by rack would have a rack's lone node watched by all. Observers that fall silent with their subject are passed over anyway |
| What becomes of a removed node's owners if it lives? | Their copies go as orphans do, and they go on | Ending them would end its own owner of detached objects too, for good |

## One ping for each pair of nodes
An owner must hear of a holder that is cut off from its node alone (6b), which no view shows. So the node now pings each such holder every 8 ticks for all its owners (`core/owners/guards.h`), and warns them only if a pong is late.
With 64 idle owners of copies on 300 nodes, their node uses 1.1% of a core (one run, on a busy machine). That misses the goal of 0.5%, and still grows with the number of holders.
Each owner also probes one holder at each beat, to notice that its own node has frozen.

## Costs
- An idle node is woken about twelve times a second, and a seed of the simulator takes about 25 ms.
- A node that can dial but cannot be dialed stays up, since it refutes over its own links.
- Under partial cuts, accusations and refutations never stop: 36 KB a second for each of 400 nodes, in the race above.
- A call to a node that is down has only 3 ticks. If a second, short cut follows a heal before the view has caught up, that call fails.

## Wrong guesses
| We believed | What showed otherwise | Now |
|---|---|---|
| An observer may close a link when it reads an answer from the wrong incarnation | The simulator crashed in 4 of 1,725 seeds: the link's reader was still running. The unit tests' network had allowed it | It asks for a reset, as for a breach of the protocol |
| A forgotten member needs no tidying | The fuzzer: its count of ticks outlived it, and the next tick threw | The count ends with the suspicion |
| Shortening the detector's expiry shortens every call | A push still took `0.8 T`, since its queue first asked whether the oldest possible call had expired | It also asks whether the node is absent |
| Three ticks are enough for a fresh dial | An independent attempt in the simulator: 13 false `OwnerDied` in 3,000 seeds with round trips of 1.4 ticks or more, just after a thaw | No call is cut short on a path known to be slow, or if the node answered in the last `T/2`. That left 3, all on nodes that had never had an answer from anyone. Such a node now cuts no call short |
| A fixed rate of gossip is little enough under overload | The same attempt: 4,325 messages a second in the storm experiment, three times the heartbeats | A node that is behind gossips at a quarter of the rate. That left 3,360, beside 36,000 probes and their answers, and throughput just after the pause stayed at 0.8 gathers a second, where it was 4.7 before the view (one run each). This is open |
| A node that is out of descriptors finds silent peers | It had its peers down, and then blamed them for its own shortage | It counts as behind |

The same attempt ran 1,400 seeds of deaths, restarts, removals, flapping, partial cuts and long splits, and found no wrong *gone*, and no *down* without a cause.
It also found that a get of an object whose only holder is down fails after 4 ticks, just over `T/5`, since the owner's last list is asked for only then. That remains.

## A frozen owner that was once reported as ended
`test_a_failure_costs_its_readers_one_timeout_and_others_nothing[owner frozen, with the copy on its node-before]` did this once, on a crowded machine, while the view was being built. Its output was not kept, and **the cause is unknown**.

It did not recur in 530 runs of that case, twelve to sixteen at a time on four cores. Nor did it in 3,000 freezes of an owner for up to `1.5 T` on 250 newly restarted clusters, mixed with frozen nodes, cuts and broken connections.

An owner counts as ended only after one of these:
- Its node loses its connection or sees its process exit. To kill a frozen owner does give the same error.
- The node at its address has never had it.
- Its node's own incarnation is gone. That takes a signal, a removal, or a dial that reaches a later process. An earlier incarnation's tombstone cannot end an owner that the present record covers.
- It has been silent for `--orphan-time`, which is an hour in that test.

Reading found no way for a freeze to cause any of them. If it recurs, keep the nodes' logs and the owner's exit status: they show whether something killed the owner, or its node dropped it (`worker_dropped`).

The same symptom came once in the fault test, at 79633119, on a crowded machine that stalled for seconds. There the frozen worker had really ended: its status shows SIGHUP. Nothing in the fault test sends that signal. The kernel does, when a process group with a stopped member is orphaned, and the suite had been left running by a shell that then ended. Another frozen owner ended in the very second in which such a shell did. So start a suite in the background with `setsid`.
In the same run of the suite, three of the Slurm tests of an overrun never saw their job end. They passed when run again.
