# `plasmid get` and `plasmid put -` succeeded with bytes that the disk had refused

Status: fixed.

**How it showed.** An independent tester (a model) found both, on a thinly provisioned device that had run out. `plasmid get -o` exited with 0 for a new file or directory that was garbage on the disk. And `plasmid put -` read other bytes back from its spool, and saved those.

**Cause.** Such a write fails only when it is written back, and only `fsync` tells of that. It was called only when a file was replaced.

**Fix.** Every copy of a put and every spool is confirmed by the disk. Beyond a hundred entries, one `syncfs` stands for the rest.

**Test.** `test_no_command_succeeds_with_bytes_that_the_disk_has_refused`.

**Cost.** Those commands, `--no-mount` and a put's `path` now wait for the disk. `syncfs` also reports other programs' failed writes on that filesystem.
