# `datasets.open(store, name).path` led to nothing

Status: fixed.

**How it showed.** An independent tester (a model) found it. `glob` and `os.walk` found no file of a put there, and raised nothing.

**Cause.** The name did not keep the `Dataset` alive, and its collection removed the private copy.

**Fix.** Once Python has been given the name, only `close()` or the process's exit removes the copy. A later open of the same put uses that copy again if it is unchanged, so a loop leaves only one. A path that kept the dataset alive would not do, since `os.walk` makes a plain string of it.

**Test.** `test_the_path_of_a_put_that_nobody_closes_lasts_until_the_exit`.

**Cost.** A program that closes no dataset keeps one copy on disk, for each put whose `path` it has used. The first fix also kept a descriptor for each, and a tester ran out of those, so a mapping now holds the lock.
