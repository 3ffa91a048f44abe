# One hung connection to S3 held up every node's snapshot

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** The node that was chosen to read the bucket got no answer, and others waited for it for minutes.

**Cause.** Each time that libcurl asked whether to go on, the loader reported progress.

**Fix.** A bucket's loader reports only bytes and listed objects.

**Test.** `test_another_node_reads_the_bucket_if_the_first_ones_connection_hangs`.

**Cost.** A server that is silent for `0.7 T` is read by a second node too.
