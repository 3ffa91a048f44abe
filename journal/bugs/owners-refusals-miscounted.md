# Repairs and puts gave up before they reached a node that had room

Status: fixed.
Reproducer: `owner_repair_never_passes_full_nodes`, `owner_put_gives_up_after_one_full_node`

**How it showed.** With 16 full nodes next in line, an object stayed at one of two copies for 300 timeouts. With 15 draining nodes and one full one, a
put raised `StoreFull`. Under a partition, a put of two copies raised `NodeUnreachable` after 7.3 timeouts. So did the simulator's seed 534506,
where the eight nodes next in line were all cut off from the object's home.

**Cause.** All refusals counted toward one limit of eight, whatever their reason. A retry relied on the refusing nodes being shunned, but that wore
off before eight full nodes had been waited for. And eight nodes that could not reach the source were taken to speak for all.

**Fix.** Each kind of refusal has its own count. The owner asks up to 64 nodes for spare room before it waits for any. A node that is found full goes
to the end of the line until it has taken a copy again. Nodes that cannot reach the source end nothing, and after two of them the owner's own node
takes the copy.

**Test.** The five unit tests `Refusals.*`.

**Cost.** In a cluster that is nearly full, a put can take 64 round trips before it insists, where it took 8.

**Review.** An independent review replayed the partition on 12 real nodes, with ten cut off from the home. The old code raised `NodeUnreachable` after 7.3 timeouts, as reported. The new code succeeded after 1.8.
