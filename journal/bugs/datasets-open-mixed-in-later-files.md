# An open dataset gave files of a later version

Status: fixed.

**How it showed.** An independent tester (a model) found it. An index was replaced by a version with a further file. `files()` did not list it, but `open()` gave it, beside the old genome.

**Cause.** Any name that the node had no copy of was looked up in the master copy.

**Fix.** A name that a scanned directory did not have is missing. An entry that was left out of the copy is opened only if it is unchanged, and otherwise gives `ESTALE`.

**Test.** `test_an_open_dataset_has_no_file_of_a_later_version`.

**Cost.** A program that wants such a file as it is now opens it under `dataset.path`.
