# No warden answers system calls for the programs under a cover

2027-01-09. **Gone** with covers, which [snapshots](snapshots.md) replaced. It adds to [covers](covers.md).

## The problem
Four open bugs had one root: a cover gives a program another inode, in another user namespace. Programs saw [other groups](bugs/covers-user-namespace-hides-groups.md), [other locks](bugs/covers-brief-locks-go-unseen.md),
[another device](bugs/covers-mounts-can-be-seen.md) and [old bytes](bugs/covers-engine-keeps-stale-results.md). We looked for one change that would end them all.

## The options
| Option | Ends | What it costs | |
|---|---|---|---|
| **No namespace for a user with a further group, but for the node's** | Groups | Those users read master copies | Built |
| A preloaded library that serves `read` and `mmap` | All four | Static programs and glibc's own `fread` pass it by. It makes sanitized programs abort, and containers complain | Not built |
| A helper with `CAP_SETGID` maps all groups | Groups | It needs root | Not built |
| A warden: a seccomp listener for a few calls | Groups, in part | A process, 0.1 ms for each such call, and the failures below | Built, and removed |

## The decision
A rule that is certain and costs speed is better than a mechanism that guesses.

## What failed
The warden, 74d1d9a7, was a process outside the namespace. It answered each `chown` to a hidden group, each `chmod` in which the group matters, and each access list. Such a call does not say which file's group is meant, so it looked among the caller's open files and arguments. `cp -a` of 5,000 small files took 1.7 s in place of 0.27. All 416 cases of our own comparison passed. Within twenty minutes, an independent tester (a model) had shown:
- **A trapped call can fail with `EINTR`**, until the listener has received it. Python with a handler for `SIGCHLD` died in `shutil.copy` within 100 signals. We had taken that window for too short to matter. No flag closes it.
- **Guesses were wrong.** `gunzip -r DIR FILE` gave one file the group of another, which was a new leak.
- **Plain tools were ended**, such as `gzip -r` and `rsync -aR` in a lab's own directory.
- **`rsync` may make no call at all**, if a directory's mode is right already.

A second version, b9d210cb, trapped no `chmod`, and acted only for five programs whose originals it was sure to find. It passed the tester's cases of leaks. But it had to search for set-gid directories, still missed an `rsync` that it could not foresee, and ended `shutil.copy2` of a file with a list.

A third, d4bb5b76, answered `stat`, `open` and locks for the master copy. With it the tests of the three other bugs passed. But it is unusable. These are medians of three alternating runs, on four shared cores:

| | Without Plasmid | With it |
|---|--:|--:|
| One `stat`, µs | 2 | 87 |
| `import pandas`, s | 0.63 | 1.02 |
| Times in 20,000 that `os.path.exists("/etc/passwd")` was false, under a timer of 10 ms | 0 | 41 |

So those bugs stay open where they cannot be foreseen. Where a command's words or scripts show them, it reads the master copies.

## Wrong guesses
- We meant to trap only `chown`. But in a set-gid directory, which is the very case that leaks, `cp` and `rsync` make no such call: both groups show as `nogroup`.
