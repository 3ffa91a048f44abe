# A Snakemake job can read two versions of an input that changes while it runs

Status: open.

**How it showed.** In an independent review, a master copy changed while one job ran, and a second job with the same input then started. The first job
read one file of each version, as it would have from the master copy itself.

**Cause.** Snakemake has one local path for an input, whichever job reads it. The second job's retrieval moves that link to the new version.

**Fix.** None. Cluster jobs with directories of their own, and `plasmid run` inside a rule, are not affected.

**Test.** `test_a_running_job_keeps_its_version_when_a_later_job_gets_a_newer_one`, which is expected to fail.

**Cost.** None.

**Wrong guesses.** These were thought through, not built. Leaving the link would give the second job old files, and an output that looks up to date.
Waiting for the first job would block the scheduler that must notice its end. A path for each job would not be found by the process of a `run:` rule.
An error would end a whole workflow because a file was touched.
