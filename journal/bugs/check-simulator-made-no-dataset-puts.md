# The simulator made no put of a dataset

Status: fixed.

**Who found it.** A count of the datasets that 1,000 seeds had spilled, which was zero.

**How it showed.** The kinds `datasets` and `dataset-waves` opened only paths. Their checks of puts, repairs, frees and drains had nothing to judge.

**Cause.** A put first asks for a number. The simulated worker passed over the answer, which is one of the replies about jobs.

**Fix.** It takes that answer. The checks of datasets now also follow copies on disk, and know that a disk which has just failed a read cannot serve.

**Test.** The simulator itself. Seven of the first 10,000 seeds of `datasets` then showed [a bug](jobs-put-on-a-draining-node-outlived-its-worker.md).

**Cost.** None.
