# After news of a holder, an owner changes roles in one pass and looks for repairs in steps
2027-01-05. It stands.

## The problem
When a holder failed or returned, its owner went through all records at once, under the client's lock, or in the node's own loop for
detached objects. With 2 million records that took up to 0.8 s. Nearly all of it was making a task for each object that needed repair.

## The options
The table gives the longest single event of a `Directory` with 2 million records of two copies. A small driver played the node.
Each range is of three interleaved runs, on a machine that was busy with builds.

| | All at once (f7f17cd) | Tasks in steps |
|---|---|---|
| The home of 1 in 599 objects fails | 40 to 41 ms | 29 to 33 ms |
| That home returns | 37 to 38 ms | 0.4 to 0.5 ms |
| The home of all objects fails | 712 to 739 ms | 38 to 40 ms |
| That home returns | 680 to 802 ms | 3 to 4 ms |

Changing the roles in steps too was not built. News must reach a record before any later message about it, so each record would need
to say which news it has seen, and every access would have to catch up first. A record has five spare bits.

## The decision
Roles change in one pass, and only if some holder has failed or restarted. The search for work then visits 16,000 records a millisecond,
while the queue of repairs is short. That also bounds the tasks in memory, and what a new put waits behind.

**What is left.** The pass over the roles costs 15 to 20 ms for each million records, which misses the goal of 25 ms at 2 million.
Objects whose repair is stuck are still retried all at once, every timeout.
