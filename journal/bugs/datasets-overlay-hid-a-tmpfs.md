# A path in an overlay on tmpfs gave old bytes after a write through a mapping

Status: fixed.

**How it showed.** An independent review changed a file through a mapping between opens, in an overlay such as a container's writable tmpfs. Every
open gave the first version.

**Cause.** Only files whose filesystem called itself tmpfs were known to have times that prove nothing.

**Fix.** A file in an overlay is hashed if it cannot list its extents, as files on disks can, and its times are finer than a squashfs image's.

**Test.** `test_a_mapping_is_seen_in_an_overlay_on_tmpfs`.

**Cost.** One `open` and one `ioctl` for each file in an overlay. Those on tmpfs are hashed at each open, and so are those on ZFS or NFS, for no gain.
