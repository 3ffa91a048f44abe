# A file that shut a user out came back from a put open to that user

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** After `plasmid put` and `plasmid get -o`, anybody could read the file in three cases: only an access list had closed it, `-o` named a dangling link, or `-o` named an older file that was public.

**Cause.** A put judged privacy by the mode alone. `plasmid get` kept it only if the name did not exist.

**Fix.** A put takes a file or a directory for private if any entry of its POSIX list lacks the right to read it, or its list on NFS 4 denies anything to a named user or group. Every regular file that `plasmid get` makes from a private one is closed before it gets its name.

**Test.** `test_a_file_that_shut_someone_out_comes_back_private`, `test_a_directory_that_shut_someone_out_comes_back_private`. NFS 4's lists have no test.

**Cost.** A put reads two attributes of each public entry. A file that is replaced by a private one loses its other readers.
