# A test that was expected to fail left pages pinned for the rest of the suite

Status: fixed.

**How it showed.** An independent tester who ran the promise check beside the suite saw `path_read_once` broken in every run. The suite's own tests of the watch each waited two minutes for a machine without pins.

**Cause.** The test's seal raised before it had closed its io_uring, and any pinned page [has master copies in tmpfs hashed](datasets-tmpfs-master-with-a-writer-is-hashed.md).

**Fix.** A fixture closes the rings that a test has left open.

**Cost.** None. The system has not changed.
