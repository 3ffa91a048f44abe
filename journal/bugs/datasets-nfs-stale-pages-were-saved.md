# On NFS, a client's stale pages were saved under the new key, and given to every node

Status: fixed.
Reproducer: `nfs_stale_cache_spreads`

**How it showed.** One client had a file open for writing, as SQLite does for a query, and another changed it. The first then loaded the dataset. Every node got the old bytes from then on, while plain reads were right.

**Cause.** The loader asked the server for the file's times, but read the bytes from the page cache. A client that has a file open for writing takes a change of its times for its own, and keeps its pages.

**Fix.** Files on NFS are read with `O_DIRECT`, 16 MiB at a time. On other network filesystems the cached pages are dropped first.

**Test.** `test_pages_that_a_client_has_cached_are_not_saved_as_the_new_version`, on Debian 12's kernel with NFS 3 and 4.2 (`make guest`). No other network filesystem was tried.

**Cost.** A load reads from the server even if this client has the file cached. It also leaves no second copy in the page cache.
