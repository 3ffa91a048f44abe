# A put from tmpfs can mix the bytes of a writer that it cannot see

Status: fixed.

**How it shows.** It is what remains of [a wider bug](datasets-put-mixed-a-mapped-writers-bytes.md), which a test found. A writer with a mapping keeps going back to the same bytes, in step with the put's readings. It is the caller's own thread, another user's process, or in another container.
The put saves the files as they never were together, as `cp` would.

**Cause.** tmpfs changes no time for such a write, and `/proc` does not show the caller whether that writer ran.

**What was tried.** To refuse every file whose lease does not rule out a writer [was built](datasets-writer-in-step-with-the-hashing.md). It refuses every file in tmpfs that is another user's or that the caller has open, and still misses some writers.

**Fix.** That refusal is now the rule, since a frozen writer looks just like one in step. Where times can hide a write, the put takes a read lease on every file before it reads any, and checks them all after its second reading. If it cannot have one, it is refused, and says why.
The search of `/proc` and the 16 rereads have gone. One reread stays, past the page cache, for writers that no lease stops: a device, or another client of a file server. The rest of that case is in the [failure model](../../docs/guarantees.md#failure-model).

**Wrong guess.** We took a lease for proof on any filesystem. An independent tester (a model) showed that overlayfs grants one though a mapping exists, since the mapping keeps only the file below open. So an overlay that is not on a disk is refused outright, and so is eCryptfs, by reading.

**Test.** `test_a_put_whose_unseen_writer_keeps_step_is_of_one_moment`, `test_a_put_is_refused_while_even_a_frozen_process_could_write_unseen`, `test_a_put_from_an_overlay_in_memory_is_refused_since_a_lease_misses_its_mappings`.

**Cost.** From tmpfs, ZFS or an unlisted FUSE filesystem, a put now fails for a file that is open for writing, such as a `NamedTemporaryFile`, for another user's file, and for more files than the hard limit on descriptors. Empty files and read-only filesystems need no lease.
A writer that comes during a put waits for up to 0.25 s.
