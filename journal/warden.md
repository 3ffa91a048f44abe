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
The filter tests the arguments, so it traps only a `chown` to the hidden group, a `chmod` in which the group matters, and attributes that have the size of an access list.
The warden is a process of its own, since a program that outlives its listener gets `ENOSYS`. It ends with the last of the programs.

A call does not say which file's group is meant. The warden looks among the caller's open files, and then under its arguments, for originals with the mode that is being set. It acts only if they agree.
A first version, which did not read the options of `cp` and `rsync`, had to end them in 14 of 416 cases. Now all 416 give what they give without Plasmid.
