# A change that was undone during a load was kept as the file's contents

Status: fixed.

**How it showed.** In an independent review, a process flipped a byte of a file in tmpfs through a mapping, and then stopped. Later opens gave the other
value, for as long as the node kept that copy.

**Cause.** Such a file's key is its checksum. The loader hashed the file, copied it, and hashed it again. The two checksums could agree although the
copy, made between them, had other bytes.

**Fix.** The loader hashes the very bytes that it copies, and starts again unless they are those of the key.

**Test.** `test_a_change_that_is_undone_during_a_load_is_not_kept_as_the_file`.

**Cost.** The load of a file that is hashed takes one more hash, and does not use `sendfile`.
