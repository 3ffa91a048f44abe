# On SMB, a load failed with "Invalid argument"

Status: fixed.

**How it showed.** We were tracing [a lead](../runs/leads-2.1.md): network filesystems other than NFS and FUSE might give stale pages that another process has mapped. On Linux 6.1, against Samba, no stale page was saved. But with the default `cache=strict`, no file could be loaded at all.

**Cause.** [The fix for GlusterFS](datasets-fuse-gave-old-bytes.md) reads every network filesystem directly, and asked for that with `fcntl` on an open file. SMB's client chooses its direct way of reading only when a file is opened. The `fcntl` succeeded, and the read then failed.

**Fix.** On those filesystems the loader opens each file with `O_DIRECT`. That also tells a FUSE server, which may have a cache of its own.

**What is left of the lead.** No filesystem's cached pages are read on purpose: one that refuses direct reads gets no copy. NFS, SMB and FUSE are now tried. Lustre, GPFS, CephFS and the rest are not, and are trusted to honour `O_DIRECT`.

**Test.** `test_pages_that_an_smb_client_has_cached_are_not_saved_as_the_new_version`, in the emulated guest, with both kinds of cache. With a preloaded library that takes the flag out of `open`, as before, both strict cases that we ran fail, and both loose ones pass.

**Cost.** None that we know of.
