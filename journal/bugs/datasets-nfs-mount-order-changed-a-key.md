# Machines that had mounted other parts of an NFS volume first each read the master copy

Status: fixed.
Reproducer: `nfs_mount_order_defeats_sharing`

**How it showed.** Three clients had mounted different home directories of one volume before its references. All three read the master copy (10b).

**Cause.** A network filesystem's name in the key was the source of the first mount that had its device. All the mounts of one volume share a device.

**Fix.** The name is the source of the file's own mount.

**Test.** `test_other_mounts_of_the_server_do_not_change_a_key` (`make guest`).

**Cost.** None. Machines must still mount the references from the same source at the same path to share them.
