# A file is the original, or an honest copy under a name of its own

2027-01-10. **Stands.** It replaces [covers](covers.md) and [their warden](warden.md), and changes a part of [master copies](master-copies.md).

## The problem
A cover mounted the node's copy over the master copy, so the copy had to pass for the original. It could not. A tool can see a device, an inode, a lock or an owner, and which of those it looks at depends on the tool.
So each fix guessed from the command's text, and each guess left a known issue: [a leak](bugs/covers-user-namespace-hides-access-lists.md), five wrong answers and [a false error](bugs/covers-unmounted-jail-takes-a-put.md). An independent tester (a model) then found one more, a lock in another container.
Covers took 2,240 lines of C++, 144 of Python to watch them, and 203 to search commands and scripts.

## The options
A review modelled these with a small runner, as an ordinary user, on two nodes of one machine, with indexes of up to 256 MiB.

| Option | What it showed | |
|---|---|---|
| Make today's `{NAME}` a snapshot | It breaks documented commands. `bwa mem {REF}` lost the index beside its file, and `faidx` could not write. A relative link to an `.alt` file dangled, so **500 reads silently got a mapping quality of 0** | Following links fixed the last |
| FUSE | A second copy in the page cache, unless it has passthrough, which needs privilege. Every open failed once its server died | Modelled |
| Only covers that are faithful | Five of the six bugs show even for root. Faithfulness depends on the program, so any rule is another guess | By reasoning |
| **`--input` is the master's own path. A new `--snapshot` is a copy under its own name** | bwa, bowtie2, minimap2, samtools and kraken2 matched plain runs. 32 kraken2 mapped 8,192 MiB and held 248 | Built |

The review also found that bwa and minimap2 load private copies of their indexes. So the manual's old headline, `bwa mem`, never shared memory under any design.

## The decision
1. Nothing is mounted, and nothing reads a command's text.
2. A snapshot behaves as a temporary, read-only `cp -RLp`, or the run exits with 125.
3. It is a whole directory, with links followed. So neither a sibling nor a link's target can be missing, which were version 1's wrong answers. If one entry cannot be copied, the caller gets the master.
4. Its path is random. A name made from the content could be squatted after a cleaning of `/dev/shm`. A run with `--job` reaches it [through a link of the caller's own](bugs/commands-retry-differed-by-its-snapshots-path.md).
5. It stays until the command's last descendant ends. Open files would not do, since a script has none between two tools. The run's guard stays behind for that, with the lock on the tree.
6. The run holds a read lease on each file, unless that is immutable. Root gets the master or a private copy, since write bits do not stop it.
7. At the end, the leases, the tree's inodes and ctimes, and the master's key are checked.

Two effects remain, as with any staging copy. A path that a tool saves dies with the snapshot, and `make` inside one snapshot keeps what it made before the 125.

### Seeing a write to the node's copy
| Option | What it costs | |
|---|---|---|
| Hash at the start and at the end, as covers did | Two hashes for each job, and it misses a write that is undone | Gone |
| inotify's `IN_CLOSE_WRITE` | No descriptor for each file. But a user has 128 instances, and a writer that is still open at the end takes a lease to find | Not built |
| **A lease on each file** | A descriptor for each file, so the hard limit bounds a snapshot unless it is immutable | Built |

A thread with a descriptor table of its own holds the leases, so the program's own descriptors stay below `select`'s limit, and no child inherits any. It polls them, since signals are the program's. Without that a writer would wait for the kernel's 45 s.

**The hash comes after the leases.** Our first plan was the obvious one: open with `verify`, and then lease. A write between the two would go unseen. To hash on both sides doubles a warm start. So the snapshot opens unverified, leases, and then asks for the hash.
That second request must not be an ordinary open. If the copy is damaged, or the gate of admission is closed, it would wait for the room that the first one holds. Hence `only_checks`.

### Who takes a member's leases
Only a file's owner can take a lease, but the lease belongs to the open file. So a member opens the files, and sends the descriptors to the node, 16 at a time. The node leases and closes them. It keeps nothing, and the leases outlast it.
The worker's own socket cannot carry descriptors past its queue and its hatch, so the greeting brings a further socket, the *file desk*.

The desk also serves a pod that has its own `/dev/shm`. We first meant to hand the pod the node's directory, which would have needed no other change. But `..` from that descriptor leads to the host's root. So the desk hands out only single files and lists of names, and the pod copies a put to its own disk.

### Directories' times
`cp -p` keeps them. With them in every key, [each lock file that comes and goes reads the master again](bugs/datasets-directory-keeps-an-old-time.md). Without them a job can see an old time.
So a snapshot first tries the key without them, which `datasets.open` shares, and compares. Only if they differ does it take a second key that has them.

### Modes
A copy has the node's group and no access list. With the master's mode, `cp -p` would open a study's file of 0640 to the caller's primary group. So such a file loses its group's bits. A member of `--group` could then not read it, and gets the master.

## The attempts to break it
An independent tester (a model) ran about 80 cases as an ordinary user: odd names, links and modes against `cp -RLp`, eleven kinds of tampering, a node that was killed or restarted, and mapped writers. It found no wrong answer, and one false error:
one job's hard link to a snapshot's file changed that file's ctime, and so failed every job on the node. A new ctime now passes if the count of links has changed too, since the lease still guards the bytes.

We also ran eight readers over four directories, of which three fitted in the store, while a writer switched a link to a new version twice a second. That was for 25 s each as the node's user, a group's member, and root on an immutable node.
Of 7,205 snapshots, 206 failed for a changed source, 3 were of the master, and none was mixed.

## How long it takes
The caller is an ordinary user, on three cores of a machine at a load average of about 30, with the files in the page cache of ext4. Each figure is a median of three cold runs or seven warm ones, in milliseconds. Runs at a load of 58 took up to a third longer.

| Input | `cp -RLp` to tmpfs | Python, cold | Python, warm | `plasmid run`, cold | `plasmid run`, warm |
|---|---|---|---|---|---|
| 6 files of 100 KB | 2 | 4.8 | 0.9 | 83 | 83 |
| 6 files, 1 GiB in all | 597 | 983 | 44 | 1,312 | 126 |
| 15,000 files of 1 KB | 223 | 863 | 441 | 926 | 539 |

A group's member, whose leases the node takes, paid 12 µs more for each file. Of a run's 75 ms without inputs, 14 are Python's own start, and most of the rest are imports. A warm gigabyte costs one hash.

The worst gap is many small files, where a warm snapshot is slower than a new copy. Two fifths of that was the node's check of the tree, which all its jobs wait for in turn. One `lstat` and one `statx` fewer for each file took that check from 172 to 133 ms.
The rest is two scans of the master, three looks at the tree, and the leases, at a few microseconds each. Only fewer checks would end it. Dropping the imports of `secrets` and `traceback` saved 8 ms of imports, by `-X importtime`.

## What it costs
- Until its commands are edited, a site reads its index on every node: 15 TB for 30 GB on 500 nodes.
- Root shares memory only with `--immutable-datasets`. That is most Docker containers, which could not mount before either.
- A new ctime on a master's file fails the run, though a new hard link changes no byte. Covers compared the bytes then, with about 150 lines that had bugs of their own.
- An output that links into a snapshot has those files copied to `$TMPDIR` before it is saved.
