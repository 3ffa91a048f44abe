# Tools get the master copy's own name, with the node's copy mounted over it

2027-01-08. **Stands.** It revisits how [datasets](datasets.md) reach tools.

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
So files are mounted singly up to 4,096, and above that the fullest directories are mounted whole, as few as will do. For those, the node's copy must have the master's links, times and order of entries.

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

What it costs:
- A user who is not root gets a user namespace, where other users show as `nobody` and set-uid programs lose their privileges. `--no-mount` is the way out.
- A covered file has the node's owner and another inode, and a lock on it excludes nobody outside.
- Each covered file is checked once more when the command ends. A file whose times have changed is compared byte by byte, so that a `touch` or a new hard link fails no job.

`--immutable-datasets` stays. Mounts replace its defence against root's tools, but only it keeps a Slurm epilog from emptying a directory that is covered whole, which would fail the job.
