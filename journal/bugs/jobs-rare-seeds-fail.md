# About one seed of jobs in a thousand fails

Status: open.

**Who found it.** The simulator's kinds `jobs` and `dataset-waves`, in which nodes leave, are removed or never return.

**How it shows.** These failed at f3d78f63.

| Seed | What the simulator says |
|---|---|
| 17000501701 | A call raised `NodeUnreachable` without cause |
| 20000502628, 20000504985 | Two primaries share a rack, though another would take one (6e) |
| 17000502105 | A node keeps more of a job than its quota (9d) |
| 17000502236, 20000501640 | At rest, an object has one primary too many |
| 20000501086 | A node never comes to rest (4c) |

**Cause.** Not traced, so a check may be at fault in some. Any change shifts the seeds.

**What was tried.** No fix was built.

**Test.** `test_jobs_keep_their_promises_in_many_seeds`, expected to fail, in `make soak`.
