# Tools get the master copy's own name, with the node's copy mounted over it

2027-01-08. **Replaced** by [snapshots](snapshots.md). It revisits how [datasets](datasets.md) reach tools.

## The problem
Version 1 gave a tool a second name for its files, in `/dev/shm`, which lived only as long as a cache entry. Under the Snakemake plugin, 16 of 21 ordinary cases gave another result than
without Plasmid, nearly all with status 0: `find` saw no files, `tar` saved a link, `ln -sr` dangled after an eviction, and bwa's `.alt` was missing beside its genome.
Another user could take the name after a cleaning, and root's jobs could add files that other jobs saw. [Seven open bugs](bugs/README.md#commands-and-snakemake) each ended with an argument that no fix was left.
Every one of those arguments assumed that the name which a tool gets must lead to the node's memory.

## The options
### How a tool reaches the node's copy
These are medians of three, from probes on a busy machine.

| | A name in tmpfs | **Bind mount** | FUSE with passthrough | FUSE without |
|---|--:|--:|--:|--:|
| 4 million random touches of a mapped 2 GiB file, s | 0.36 | 0.38 | 0.39 | 3.5 |
| Extra page cache | 0 | 0 | 0 | 2 GiB |
| Opening and reading 100,000 files, s | 0.47 | 0.43 | 4.3 | 5.9 |

Passthrough needs root and Linux 6.9. An overlay of the copy on the master was weighed and not built: a user cannot make one over a directory that has a mount in it, and each job would get inodes of its own for every file.

### One mount for each file, or for the directory
A mount for each file leaves directories and links the master's own, so a tool can write an index beside its input, and a cleaner of `/dev/shm` cannot touch it. But a namespace holds at most 100,000 mounts.
So files are mounted singly up to 4,096, and above that the input is mounted whole. For that, the node's copy must have the master's links, times and order of entries.

The first version (706f9fdc) also mounted subdirectories whole, when the input itself held an output, the working directory or a pipe. That put a filesystem's boundary inside the input,
and `tar --one-file-system`, `rsync -x` and `find -xdev` silently gave 31 of 5,032 entries. Mounting the master's own directories back into a whole cover would do the same. Such an input now gets its 4,096 largest files, and a message.

### Who makes the namespace
| Option | What it costs | |
|---|---|---|
| Each child unshares and mounts, between `fork` and `exec` | Every child pays for all the mounts. The parent never learns which failed, and cannot take them away again | Not built |
| **A helper makes it once, and children enter it** | Entering resets the root and the working directory, which must be put back | Built |

The helper shares the caller's memory and descriptors (`CLONE_VM`, `CLONE_FILES`), so a program with threads can use it, and it sends no `SIGCHLD`. Holding the namespace also lets the cover be lifted:
a daemon that a command leaves behind would otherwise pin the memory, and see a directory go empty at the next eviction.

### `Dataset.path` for a put
| Option | What it costs | |
|---|---|---|
| `/proc/PID/fd/N` of a read-only mount | `realpath` gives the name in `/dev/shm` again, which is writable and can be taken over. Containers cannot follow it | Not built |
| **A private copy on disk, made at the first use** | The copy's time and room, for each open that uses `path` | Built |

So `path` is always right and never quick, for a path and for a put alike. `Dataset.open` and `Cover` are the quick ways.

## The decision
`plasmid run` and `datasets.cover` mount. Whatever cannot be covered faithfully is read from the master copy, with a message. The Snakemake plugin (690 lines) went, and so did the watch on `/dev/shm` that killed commands.

Seconds for `plasmid run`, as a user who is not root, on one node. Each cell has the median of three alternating runs, and the worst in brackets.
The three cores were shared, at a load average of 30 to 90, so differences of under a third mean nothing. *Reading* is a later job that runs `cat` on every file.

| Files | First job, e183981d | f6c70b5a | Next job, e183981d | f6c70b5a | Reading, e183981d | f6c70b5a |
|---|--:|--:|--:|--:|--:|--:|
| 10 of 100 MB | 1.36 (1.50) | 1.50 (1.51) | 0.13 (0.17) | 0.16 (0.24) | 0.52 (0.53) | 0.49 (0.57) |
| 4,096 of 10 KB, a mount each | 0.56 (0.65) | 0.62 (0.73) | 0.42 (0.45) | 0.38 (0.54) | 0.58 (0.60) | 0.64 (0.92) |
| 100,000 of 1 KB, one mount | 8.42 (9.03) | 5.27 (7.45) | 5.88 (6.15) | 3.90 (5.00) | 6.18 (8.68) | 7.14 (7.45) |

An earlier series, at a load average of up to 500, had the new version slower for 100,000 files: 7.3 s against 4.7 for the next job. So the two are level, within the noise.
Of such a job, the scan takes 0.6 s, the plan of the mounts 0.3 s and the check at the end 0.6 s. The rest, about 2.7 s, is the node comparing each small file with its image, as it did before. That is the place to gain.
Making 4,096 mounts takes about 0.15 s.

What it costs:
- A user who is not root gets a user namespace, where other users show as `nobody` and set-uid programs lose their privileges. `--no-mount` is the way out.
- A covered file has the node's owner and another inode. So a file stays the master's if that would change [who may read it](bugs/covers-opened-private-files.md), or [its locks or attributes](bugs/covers-hid-locks-and-attributes.md).
- The namespace hides groups, and [a warden](warden.md) could not make up for that. So a user with any further group but the node's gets none. `PLASMID_HIDE_GROUPS=1` gives such users their covers back. It is off because a leak is worse than a slow read.
- All that is covered is checked while the command runs, and when it ends. [Any change that a tool could see](bugs/covers-check-missed-changes.md) fails it. If only a ctime has changed, as with a new hard link, the bytes decide.
- Three differences cannot be hidden: [devices](bugs/covers-mounts-can-be-seen.md), [brief locks](bugs/covers-brief-locks-go-unseen.md) and [access lists](bugs/covers-user-namespace-hides-access-lists.md).

`--immutable-datasets` stays. Mounts replace its defence against root's tools, but only it keeps a Slurm epilog from emptying a directory that is covered whole, which would fail the job.

## Attempts to break it
Two independent reviews tried it as users would: one with 39 tools on three shapes of directory, 27 odd inputs, 10 faults and NFS in a guest, and one with 59 cases of the Python interface. All of these are fixed, each with a test:
- The boundary inside an input, above.
- `Dataset.files()` left out what was under links to directories and under directories that the node has no copy of. `Dataset.open()` followed the master's present links, and so could mix two versions.
- An open file's `name` was its bare name, so a library that opened it again read a namesake in the working directory. It is now the descriptor.
- Each forked child made its own copy of a put for `path`, and left it. They now share one, under a name that is chosen at the open.
- A file that the node's user overwrote in `/dev/shm` gave other bytes with status 0. The check at the end now looks at a path's copies too. [Puts followed later](bugs/covers-changed-copy-went-unnoticed.md).
- `Cover.run` could not start in a put's directory.

## Wrong guesses
- We expected a plain directory to do as a Snakemake input. Snakemake checks only the directory's own time, where the plugin had looked at every file, so a file that was rewritten in place reran nothing. The recipe lists the files too.
- We expected `--immutable-datasets` to go.
