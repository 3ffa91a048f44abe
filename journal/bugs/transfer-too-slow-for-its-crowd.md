# The source of a broadcast is taken for dead if its link is too slow to answer all its readers

Status: open.

**How it showed.** In the simulator, with `T` = 2 s, the source of a broadcast to 1,000 nodes is slowed to between 108 and 329 KB/s. At seeds 404999, 505999, 561999, 719999 and 889999 its readers get `OwnerDied`. At 620999, in version 1.0, it got `OwnerDied` itself for another node. About one run in 200 of that size fails.
A lack of CPU does the same. With the default timeout, 500 new readers all got `OwnerDied` from a source that had 1% of a core, and none did at 1.5%. [The main job on a starved machine](../runs/main-job-under-faults.md#false-errors-when-the-machine-is-starved) showed that.

**Cause.** Each reader needs a list of neighbours, the answer to a poll, and a few pongs: some 400 bytes in the first timeout. They all wait in the source's one queue, and a pong that takes over `0.8 T` is too late. A dial whose answer takes over `0.4 T` begins again at the back. A reader cannot tell such a node from a frozen one.

**Fix.** None yet. [Cutting out the waste](transfer-crowd-swamped-its-source.md) lowered the rate that the source needs from over 700 KB/s to between 300 and 450. The source learns that its link is slow only after the first answers are in the kernel's queue, so it cannot put pongs first.
Every design has some such limit, since each reader needs a packet within `T` to tell the source from a dead one, but this one is not at that limit. The rate that is needed grows with the readers and falls with `--timeout`. A link of 1 Gbit/s has nearly 300 times as much.

**A second attempt** was built and taken out again. It had five parts. A node that over 128 peers waited for told them so, and a slow answer from it then gave a new timeout from its arrival. Its readers pinged less often, and did not poll while a pong was overdue. It rationed introductions until its link had proved quick. And it did not reset the links of readers that only seemed silent.
Seeds 561999 and 620999 then passed, and 505999 and 889999 still failed. With the source of each of 24 broadcasts slowed to 150 KB/s, 6 runs failed before and 5 or 6 after. One of those was a late error of a new kind: a reader that had been cut off was still being sent old answers.
Even with no `Availability` at all for the crowd, some seeds failed. Pongs of 48 bytes for 1,000 readers every 2 ticks are 240 KB/s by themselves. After a cut of `T/2`, one pong for each reader takes 4.7 ticks at 100 KiB/s, and about 6 are left.

**A third attempt** kept the answers out of the kernel's queue, and was taken out too. Every sixteenth answer went with a ping, whose pong showed that the queue had drained that far. With answers on their way to 64 peers, each link had at most one pong in the queue, and subscriptions, queries and lookups waited in a line that pings passed.
Seeds 404999, 561999, 620999 and 719999 then passed. When readers also pinged a slow node only every 6 ticks, 889999 passed, but took 12 million events. Seed 505999 (175 KB/s) always failed. With no other fault and readers that pinged as usual, a source at 150 KB/s failed 3 of 3 runs, and one at 250 KB/s still failed some.
Pongs took two thirds of the link, and only about 100 readers a second got their neighbours, so other errors could have come many timeouts late. It also made a quick source's answers depend on its readers' pongs, which `Rush.*` forbids.

**A fourth attempt** took back what the readers add themselves. A reader opened no probe link merely because a message had overtaken its ping, and repeated its pings to a slow node only after 11 ticks, on both links.
With the owner's node slowed to 200 KB/s in 11 broadcasts, the same 2 failed before and after, and so did seeds 561999 and 889999. It was not kept.
[Waiting for a pong behind a slow answer](transfer-slow-answer-ended-an-owners-time.md) did fix seeds 73999 and 719999. [Of a million seeds](../runs/simulator.md#a-million-seeds-for-version-11), 404999, 561999 and 889999 still fail. The first two slow the node that is blamed to 138 and 108 KB/s.

**What the link can carry.** Without a cut, one pong of 48 bytes for each of 1,000 readers in `0.8 T` is 30 KB/s, which every one of these seeds has. But a reader's packet waits for one turn of all the connections, and a pong that is split or follows another answer waits for three or four. With 85 KB in a turn, those took over a second at 175 KB/s.
A cut of `T/2` leaves 0.8 s for two turns of pongs, one before it and one after. That needs 120 KB/s with nothing else sent and no time to reconnect, and the simulator slows links to 102. So no change that keeps these pongs passes every seed.
A neighbour's word is no substitute, since a reader that is cut off from the owner alone must hear of it within `T`. Nor is just any byte from the source, which may have waited in its queue since before it froze.

**A fifth attempt** lets a node [say in the view that it cannot keep up](../failure-detector.md). That cut the false errors from a lack of CPU from 8 to 2 in 10,000 `busy` seeds. With a link of 141 or 153 KiB/s, all 999 gets still fail.

**Test.** `test_a_broadcast_from_a_very_slow_source_gives_no_error` runs the experiment `slow-source`, since the seeds above no longer have 1,000 nodes. It is expected to fail, and is too long to run with the suite.

**Cost.** None.
