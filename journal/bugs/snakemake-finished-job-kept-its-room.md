# A workflow failed with `StoreFull` because the input of a job that had ended stayed in the store

Status: fixed.

**How it showed.** An independent tester of the clients found it. Two rules each had an input of 20 MiB, in a store of 32 MiB. The second's retrieval waited out `--full-timeout`, although the first job ended after 2 s.

**Cause.** The open held up Snakemake's scheduler, and the plugin released idle links only before it.

**Fix.** While jobs of earlier rounds hold links, the open runs on a thread, and the plugin releases the links of jobs that end. After `StoreFull` it waits for one of those jobs, and tries again.

**Test.** `test_a_job_gets_the_room_of_one_that_ends`.

**Cost.** The workflow starts no other job meanwhile, and an input that can never fit fails only once the running jobs have ended. [Jobs that are selected together](snakemake-jobs-of-one-round.md) take turns in the same way.
