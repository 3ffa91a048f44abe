# A warden answers the few system calls that a cover would make go wrong

2027-01-09. **Stands.** It adds to [covers](covers.md).

## The problem
Four open bugs had one root: a cover gives a program another inode, in another user namespace. Programs saw [other groups](bugs/covers-user-namespace-hides-groups.md), [other locks](bugs/covers-brief-locks-go-unseen.md),
[another device](bugs/covers-mounts-can-be-seen.md) and [old bytes](bugs/covers-engine-keeps-stale-results.md). We looked for one change that would end them all.

## The options
| Option | Ends | What it costs | |
|---|---|---|---|
| No namespace for a user with a second group | Groups | Every member of a node's `--group` has one, so only root would keep covers | Not built |
| A preloaded library that serves `read` and `mmap` | All four | Static programs and glibc's own `fread` pass it by. It makes sanitized programs abort, and containers complain | Not built |
| A helper with `CAP_SETGID` maps all groups | Groups | It needs root | Not built |
| **A seccomp listener for rare calls** | Groups | A process, and 0.1 ms for each such call | Built |

## The decision
The filter tests the arguments, so it traps only a `chown` to the hidden group, which would fail anyway, and attributes that have the size of an access list.
The warden is a process of its own, since a program that outlives its listener gets `ENOSYS`. It ends with the last of the programs.

A call does not say which file's group is meant. So the warden gives one only for five programs whose originals it is sure to find. What can be foreseen of the rest gets no namespace: a shared primary group, `rsync`, and a set-gid directory within about 2,000 directories of the command's paths.

## What failed
The first warden, 74d1d9a7, also trapped each `chmod` in which the group matters, and looked for originals under the caller's arguments. All 416 cases of our own comparison passed. Within twenty minutes, an independent tester (a model) had shown:
- **A trapped call can fail with `EINTR`**, until the listener has received it. Python with a handler for `SIGCHLD` died in `shutil.copy` within 100 signals. We had taken that window for too short to matter. No flag closes it.
- **Guesses were wrong.** `gunzip -r DIR FILE` gave one file the group of another, which was a new leak.
- **Plain tools were ended**, such as `gzip -r` and `rsync -aR` in a lab's own directory.
- **`rsync` may make no call at all**, if a directory's mode is right already.

`test_no_signal_fails_a_chmod` and `test_a_file_that_a_tool_merely_has_open_lends_no_group` guard against a return.
