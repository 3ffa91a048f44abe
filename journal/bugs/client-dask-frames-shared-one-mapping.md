# Under Dask, a result's arrays shared one mapping, which gave wrong bytes and kept dropped results

Status: fixed.

**How it showed.** An independent tester of the clients found two things that plain Dask does not do.
- A class that [rebuilds itself from its buffer's exporter](client-value-was-rebuilt-from-the-whole-object.md) got the whole snapshot: 3 MB in place of its 1 MiB, with no error (D1).
- A task returned one array of 800 KB from a fetched result of 80 MiB. After twelve such tasks the reader had 545 MiB resident against 69 on plain Dask, and 486 MiB of the store were pinned by freed objects (D3).

**Cause.** A snapshot was one object, and its frames were slices of one mapping with one pin. Plain Dask reads each array but the first into memory of its own.

**Fix.** Each frame of `plasmid.threshold` or more is an object of its own, and has an exporter that covers only its bytes. The reader copies smaller frames. Arrays are no longer cut into shards, since Dask joins those without a copy only if they share an exporter.

**Test.** `test_a_class_in_a_result_may_rebuild_itself_from_its_buffers_exporter` and `test_a_part_that_is_kept_of_a_result_keeps_no_other_in_the_store`.

**Cost.** A put, an adoption and a mapping for each large array instead of each result. Arrays below the threshold are no longer shared among a node's readers. Workers' offers have another form, so all of a cluster's Dask workers need the same release.

**What was left alone.** A spilled result comes back as one buffer, as it does from Dask's own files.

**Wrong guesses.** That Dask's own transfers share one exporter too. Only a message's first buffer does. To copy every frame but the largest would have been simpler, but a node's readers would no longer share a data frame's columns.
