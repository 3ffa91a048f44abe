# Private files came back from a put readable by all

Status: fixed.

**How it showed.** An independent tester (a model) found it. Files of mode 0600 in a directory of 0700 were 0644 in 0755 after `plasmid put` and `plasmid get -o`. So were the copies that a command made of them.

**Cause.** A put kept only the executable bit.

**Fix.** An entry that not everybody could read is marked in the manifest. The node's copy is then closed to all but its user and its `--group`, and a copy on disk to all but its maker.

**Test.** `test_what_was_private_stays_so_through_a_put`.

**Cost.** A put has no group, so a file of mode 0640 comes back as 0600.
