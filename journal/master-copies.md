# A path's copy looks like its master copy, or is not made

2027-01-08. **Stands** for the choice of filesystems. [Snapshots](snapshots.md) changed links, modes, directories' times and the rule for puts. It replaced the watch for writers and the updating of directories' times.

## The problem
Version 1 promised a snapshot of any path, under a second name. Two things cannot be had that way, and each grew a mechanism that still left a known issue.

- **In tmpfs a mapping can change a file and leave its times.** We shared an inotify instance between nodes, searched the machine for pinned pages, and hashed files up to 17 times.
  [A writer in step with the hashing](bugs/datasets-writer-in-step-with-the-hashing.md) still got through.
- **A directory's time was in no key,** so a message set it on the node's tree. [Two jobs that overlapped](bugs/datasets-directory-keeps-an-old-time.md) could not both be right.

In version 2 a tool keeps the master copy's own name, and the node's copy is mounted over it. So there is always a right answer that needs no copy. But a copy that *is* mounted must
now pass for the master, which version 1's never tried to: links were followed, every mode was 0444 or 0555, and entries were sorted.

## The options
### Which filesystems get a copy
| Option | What it costs | |
|---|---|---|
| All, with proofs for those in memory | 640 lines, a wait of 2.5 s for a loader that is not root, and a wrong answer that was shown to have no fix | Version 1 |
| All but a list of those known to hide changes | Each unknown FUSE server or image format is a wrong answer until someone adds it | Not built |
| **Only a list of those known to show changes** | A network filesystem that is not on the list is read by every job, as without Plasmid | Built |

The list has ext4, XFS, Btrfs, overlays on a disk, and the network filesystems that we name. Handing over a local filesystem loses nothing: no other machine could share it, and its jobs already share the page cache.
That settled the doubtful ones. An image such as squashfs has its maker's times, and before Linux 6.8 nothing tells one mount of a loop device from the next. ZFS sets a file's times only when it writes a mapped page back. Both are by reading.

A put needs no key, so it may come from anywhere. From a filesystem that is not on the list, it reads each file again and compares checksums: once if a lease rules out a writer, and otherwise up to 16 times or for a second.
To refuse every file that is open for writing was the stricter choice, but it fails `NamedTemporaryFile` wherever `/tmp` is tmpfs. So a put [refuses only a mapping whose process keeps running](bugs/datasets-put-mixed-a-mapped-writers-bytes.md).

### Links
| Option | What it costs | |
|---|---|---|
| Follow them, as before | `find -type l` and `tar` give other results, a dangling link fails the open, and each link takes its file's room again | Puts keep this, with shared room |
| Mount a link over a file | The directory still lists a file | Not built |
| Two trees of hard links, one with links followed | Twice the names, and every file has two links | Not built |
| **Keep them as links. What they lead to outside becomes a further root** | Those roots need mounts of their own | Built |

A directory of references is often nothing but links, so the further roots are what keeps it in memory.

### Directories' times
Only a directory that is covered whole shows its copy's time, and only one of over 4,096 files is covered whole. So such a dataset has directories' times in its key, and a smaller one has not.
With the times in every key, [a lock file every second read 700 MiB again in 30 opens](bugs/datasets-directory-keeps-an-old-time.md). Large datasets now pay that price.

The order of a directory matters too: `os.listdir` decides the order of a training set, and `tar` writes in it. A directory in tmpfs lists by age, so the node makes entries in the master's order.
Which end comes first has changed twice in Linux 6, so the node tries it with two names.

### Modes
A copy has the master's mode bits, or `cp` would make a read-only output from a writable input, and a public one from a private one. But its owner is the node's user. So a member of `--group` could not read a copy of his own file of mode 0600.
Widening the mode would open that file to the group. Such a file is left out instead, as are set-uid files and pipes. On a node with a group, everything loses the write bits of group and others. A member could otherwise change a file, or put a link where the node is about to write.
Such files are covered all the same. To leave them out would keep every file of a lab with a umask of 002 out of memory.

### Reading
`sendfile` needed a fallback for `EINVAL`, and then [two more](bugs/datasets-sendfile-errors-failed-a-load.md). It is gone: the loader reads 256 KiB at a time, which stays in the core's cache, and writes it.

## What it costs
Three interleaved runs on three cores of a machine at a load average of 35, from the page cache of ext4. The figures are the caller's CPU seconds, since wall times varied by a factor of two.

| First open of | Before | After |
|---|---|---|
| One file of 1 GiB | 0.53, 0.55, 0.55 | 0.82, 0.55, 0.58 |
| 100,000 files of 1 KB | 1.94, 2.56, 2.45 | 2.79, 1.69, 1.88 |
| 20,000 links to such files outside | 2.67, 2.61, 2.45 | 3.11, 2.87, 3.39 |
| One file of 1 GiB in tmpfs | 0.66, 0.47, 0.58, and 1 GiB of the store | 0.00, and none |
| A put of that file | 1.41, 1.03, 1.41 | 0.82, 1.15, 0.84 |

Links cost a fifth more, since each is now resolved name by name, for NFS. Direct reads from NFS were not timed: the only server that we had was emulated.
A first open makes 6 requests for each small file with NFS 3, and 8 with NFS 4.2. A later one makes one.

A loader used to wait 20 ms if any file had changed in the last five minutes, since a server's clock may be behind. With each of 2,000 new files as an input of its own, that made a command wait 52 s.
A local filesystem has our own clock, so there the wait is now only for files that changed within the last tick.

A sparse file still takes its whole length. A dataset's pages take the place of one range of the store, and a hole would not shorten that range.

## The attempt to break it
An independent review compared 12 odd trees with `find` and `cksum`, raced six kinds of writer against opens and puts, and made 18 kinds of change on NFS 3 and 4.2. It found no wrong or stale byte, and these:
- One link to a directory that was too large or too deep cost the whole input its copy, after a scan of all of it. The scan now stops there, and leaves all further roots out. `test_a_link_to_what_cannot_be_copied_costs_only_that` shows that.
- A file's count of links leaves out its names outside the dataset. The node has nowhere to put those, so the manual says so.
- A second review found that files kept their group's write bit at first, so that a member of `--group` could change a copy under another's job. `test_a_group_gets_no_private_file_and_can_change_nothing` now shows that he cannot.
- One pipe or private file keeps a large directory from being covered whole. That is still so. It costs time, and the command says so.

## Wrong guesses
- We expected to lose a quarter of the speed of loading with `sendfile`. The difference is within the noise.
- `POSIX_FADV_DONTNEED` looked like enough for [stale pages on NFS](bugs/datasets-nfs-stale-pages-were-saved.md). It leaves pages that a process has mapped, so NFS is read directly.
