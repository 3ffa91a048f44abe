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

**Cause.** The others were not traced, so a check may be at fault in some. Any change shifts the seeds.

**What was tried.** No fix was built.

**Test.** `test_jobs_keep_their_promises_in_many_seeds`, expected to fail, in `make soak`. It stops at the first seed that fails, so it does not show each of these.
