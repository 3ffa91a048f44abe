# Root's unmount of a recursive bind takes a cover's mounts along

Status: ended with covers, which [snapshots](../snapshots.md) replaced. A put is no mount any more, so no unmount can take it. The rest of this entry describes version 2.

**Who found it.** An independent tester (a model), as a regression of [the fix for containers that are left running](covers-left-container-keeps-old-bytes.md).

**How it shows.** On a machine whose mounts are private, root runs `mount --rbind /var/tmp jail; umount -l jail` under a cover. A put is then gone, and the run ends with 125. `mount --move` is refused there too.

**Cause.** A cover's mounts are shared, as all mounts are under systemd. `mount --make-rslave jail` avoids it.

**What was tried.** Private mounts, as before 9a988436, leave a nested run with old bytes and no error, which is worse. An unmount travels through the parent mount, so to share only the cover's own would do nothing.

**Test.** `test_root_may_unmount_a_recursive_bind_of_a_puts_place`, expected to fail.
