# A catalog on etcd could write a log that it could not read

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** With 500,000 keys and a link of 400 Mbit/s, or 60,000 keys and etcd before 3.4.17, a restarted catalog never served again. `/health` said 200 for most of that time.

**Cause.** A page of 128 chunks could have 43 MB. It had one deadline, which two quick requests always reset to `T/10`, and the older etcd refuses an answer of over 4 MiB. By reading, a leader also wrote nothing while it built its tables, so two large catalogs could depose each other for ever.

**Fix.** Only silence ends a request, and each kind of request has its own patience. Pages begin at a size that always fits, grow while they are small and quick, and shrink after a failure. A leader goes on writing while it builds its tables. `/health` gives 503 from a takeover until the catalog serves.

**Test.** `test_a_log_is_read_however_slow_the_link_to_etcd_is`, `test_a_catalog_that_has_taken_over_and_cannot_read_its_log_is_not_healthy`, `AboveEtcd.ALogIsReadThoughAnAnswerMayHaveOnlyFifteenChunks`.

**Cost.** A log of full chunks takes about ten times as many requests.
