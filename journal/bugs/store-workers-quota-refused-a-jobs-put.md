# A worker's own objects used up the quota of its put into a job

Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** With `--quota 4MiB`, a worker that owned 3 MiB got `StoreFull` from a put into an empty job (9d).

**Cause.** The early check of the quota, before the bytes are written, always looked at the worker's own.

**Fix.** A put into a job is checked only at its seal, against the job's quota.

**Test.** `test_a_workers_own_objects_do_not_count_toward_a_jobs_quota`.

**Cost.** None.
