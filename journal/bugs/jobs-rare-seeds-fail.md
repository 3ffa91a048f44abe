# About one seed in a thousand fails, of the kinds that are not in the default mix

Status: open.

**Who found it.** The simulator, above all in its kinds `jobs` and `dataset-waves`, in which nodes leave, are removed or never return.

**How it shows.** These failed at f3d78f63, among 4,000 seeds of `jobs`, 5,000 of `dataset-waves`, 3,000 each of `job-cases` and `detached`, 2,000 of `timed-pushes` and 40 of `overload`.

| Seed | What the simulator says |
|---|---|
| 17000503322 | A get raised `ObjectLost` for an object that another node had |
| 17000502280 | A livelock, which [is fixed](jobs-home-was-promoted-for-ever.md) |
| 16000000668 | A put's further copies are never made, and the put hangs |
| 17000501701 | A call raised `NodeUnreachable` without cause |
| 20000502628, 20000504985 | Two primaries share a rack, though another would take one (6e) |
| 17000502105 | A node keeps more of a job than its quota (9d) |
| 17000502236, 20000501640 | At rest, an object has one primary too many |
| 17000502737, 19000002016, 10000000027 | A get's error is late (3a) |
| 18000001927 | An orphan outlasts a shortage of room |
| 20000501086, 10000000006 | A node never comes to rest (4c) |

**What was tried.** Later sweeps of about 150,000 seeds led to these fixes: [false losses](jobs-verdicts-on-incomplete-rolls.md), [hung puts](pushes-doubts-restarted-a-wait-for-room.md),
[a surplus](jobs-spare-was-promoted-for-ever.md), [leftovers](jobs-copies-from-stripes-had-no-job.md) and [late gathers](jobs-long-gathers-met-silence-anew.md). Any change shifts the seeds, so those above were not matched to them.

**What is left.** These failed in those sweeps, at commits near d10be979.

| Seed | What happens |
|---|---|
| 17000035248, 17000035904 | A get's error is late. In the like seeds that were traced, each slice of [a long gather](transfer-huge-gather-fails-late.md) costs a roll call |
| 17000011274 | Two primaries share a rack. Probably a drain began during the put, and chose its taker with no hint |
| 17000022002, 17000031953 | A restarted node whose seed is away raises `NodeUnreachable`, though it could reach a member that it does not know |
| 19000037743 | A free raises `NodeUnreachable` under five overlapping cuts |
| 17000040291, 20000044432 | `JobEnded` for a living job, after the only seed restarted beside a cut. Not traced further |
| 9000041588, 20000041928 | A node never stops ticking. Not traced |
| 17000034689, 17000032421, 17000034300 | A listing counts too few objects, is late, or fails without cause. Not traced |

A later sweep ran the first 3,000 seeds each of `jobs`, `dataset-waves`, `job-cases` and `detached`. Four failed, and no fix was tried.

| Seed | What happens |
|---|---|
| 17000001710 | `JobEnded` for a living job. The only seed left undrained behind a cut, and restarted there. It then answered at once, and asked nobody. The simulator hands no acquaintances to a next life, so this is probably [a restart without the file of lives](members-restart-together-in-a-cut.md) |
| 17000002608 | `jobs` counts 16 of at least 18 detached objects, with no error. One node was cut off 0.13 s after the start, and the list does not ask it |
| 17000001427, 19000002541 | A list, and another call, raise `NodeUnreachable` without cause. Not traced |

**Test.** `test_jobs_keep_their_promises_in_many_seeds`, expected to fail, in `make soak`. It stops at the first seed that fails, so it does not show each of these.
