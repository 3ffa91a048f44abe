# A master copy in tmpfs is read at each open, although a node has it

Status: open.

**How it showed.** Promise 10b says that a master copy is read only if no node has it. Since files in tmpfs are hashed, the promise check's rule
`path_read_once` fails for a master copy there.

**Cause.** 10a and 10b conflict in tmpfs. A mapping that reads a page and then writes it, as `array += 1` on a `numpy.memmap` does, changes neither
mtime nor ctime. Once it is unmapped, nothing but the bytes tells the file from an unchanged one.

**Fix.** None: the right answer comes first. Disks and network filesystems are not affected.

**Test.** `test_a_master_copy_in_memory_is_read_only_once`, which is expected to fail. `test_a_mapping_that_came_and_went_between_two_opens_is_seen`
fails without the hashing.

**Cost.** A pass over local memory at each open. Nothing more is loaded or sent.

**Wrong guesses.** Hashing only while the file has a writer misses a mapping that came and went. Skipping files with no access since their last change
was built, but any reader ends that for good, and a mapping made with `O_NOATIME` defeats it. A watch with inotify would cover only a node that has
already read the file once.
