# Files under a writer that went back and forth were given as they had never been together

Status: fixed.

**How it showed.** By an independent review. A process set two files in tmpfs through mappings, in a loop, so that `b` was 1 only while `a` was. Within two seconds an open gave `a` as 0 and `b` as 1.

**Cause.** Such files are known by their checksums, which are taken one after another. Two scans that agree prove one moment only if no file returns to earlier bytes. Here about one scan in four saw the same mixture.

**Fix.** If a hashed file may have a writer, a load counts only if 16 more scans agree with it. Otherwise it starts again, and in the end says that the files kept changing.

**Test.** `test_files_whose_writer_goes_back_and_forth_are_of_one_moment`.

**Cost.** Such a load hashes the files 15 more times. That includes files in tmpfs that the caller does not own.

**Review.** For that writer the odds are about one load in ten thousand million. An independent review built [a writer that beats any number of scans](datasets-writer-in-step-with-the-hashing.md), which is open.
