# An old copy of the catalog gives short lists while nobody can expose it

Status: open.

**Who found it.** A developer (a model), when the catalog was designed.

**How it showed.** A catalog is started from a backup while every node that has seen a later commit is dead or out of reach. `keys`, `refs` and `jobs` then lack what the copy has missed, with no error.

**Cause.** The catalog cannot tell that its rows are old.

**What was tried.** Nothing was built. If the nodes' disks are gone too, no fix is possible without giving up a promise. Take two runs. In one, all the nodes die just after the backup, and the catalog crashes and restarts. In the other, they go on, die later, and the backup is restored bit for bit. The catalog and every later node see the same in both. In the first, `lookup` and `keys` must answer whichever nodes are down (11l), so they answer in the second too.
Marking a directory with its inode would catch only copies of files, and not snapshots of disks or of etcd. It would also take every move of the catalog for a restore.
An independent tester (a model) pointed out two fixes that are left to try. A node's `SOCKET.lives` survives its restart, and could hold the last commit that it has seen. And an operator could say that a start is a restore.
Such a copy [drops no object, and calls none freed](catalog-old-copy-ended-living-shares.md).

**Test.** `test_an_old_copy_that_nobody_can_expose_gives_no_short_list`, which is expected to fail.
