# A copy of a put's private file was open to a group

Status: fixed.

**Who found it.** Reading the tests, during [the fix of hidden groups](covers-user-namespace-hides-groups.md). One of them demanded it.

**How it showed.** On a node with `--group`, `plasmid run -i P=dataset-... -- cp -r {P} out` gave mode 0440 to a file that had been 0600. In a set-gid directory, that directory's group could then read it.

**Cause.** Such a node lets its members read a private file through the group's bits, and the mount showed those.

**Fix.** Such a put is not mounted. The command gets a private copy on disk, and a message.

**Test.** `test_what_was_private_stays_so_through_a_put`.

**Cost.** On a node with `--group`, each run copies a put that has any private file or directory.
