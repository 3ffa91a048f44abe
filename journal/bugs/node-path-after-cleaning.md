# A dataset's path that was given before `/dev/shm` was cleaned can lead to another user's file

Status: fixed in version 2.0. All before **Fix** describes version 1.1.

**How it showed.** A command has a dataset's path. A cleaner removes the node's directory of datasets, and another user, who has seen the path in `ps`, makes it again. The command then opens his file.

**Cause.** The command opens the path by itself, and anyone can make a name in `/dev/shm`.

**What is closed.**
- No cleaner can remove the directory of a node with [`--immutable-datasets`](datasets-root-could-change-a-services-datasets.md), as under the systemd unit. The rest of this entry is about a node without the capability for that.
- The node takes the name again as soon as it has gone. So the intruder must be lying in wait at the moment of the cleaning, or come after the node has ended.
  Of 20 cleanings, one who tried every 100 ms won none, one who tried every millisecond won 5, and one who spun won 19.
- If he wins, `plasmid run` kills its command within milliseconds, and [saves nothing](tools-run-after-cleaning.md).
- `Dataset.path` gives the name only while it leads to the node's own directory. `plasmid get` reads through a descriptor.
- `systemd-tmpfiles` skips the directory, which is locked. That was tried, also after the node had been killed.

**What is left.** A path that a program has already taken from `Dataset.path`, a Snakemake job's link, and a command in those milliseconds.

**What was tried.**
- *A path through the opener's descriptor.* With `/proc/PID/fd/N`, a child in a user namespace gets "Permission denied" and one in a PID namespace finds nothing, and
  bubblewrap cannot even bind it. With `/proc/self/fd/N`, a child of Python's `subprocess` finds nothing. `realpath` turns both into the plain path again. All these work with the plain path.
- *A directory that only the user can write to.* In `/dev/shm` it takes root to make one that a cleaner of the user's files leaves. `/run/user` is too small for the files, and a link from there ends at the same name.
- *Keeping the name from being removed.* By its source, `RemoveIPC` of systemd-logind removes all that the user owns, whatever its locks and modes. An immutable directory takes root.
  So does a mount point, since one in another namespace does not stop `rmdir`. A node could add entries while the cleaner works. That is a race too, and a Slurm epilog that fails takes its machine out of service.
- *A mount that only the command sees,* in a user namespace that `plasmid run` would make. With `unshare -cm`, root's files and the user's other groups showed as `nobody`'s, and a set-uid program lost its effect, on which `sudo` and some container runtimes depend.
  A process that the command does not start itself, such as Docker's daemon, would not see the mount. It would serve neither `Dataset.path` nor Snakemake.
- *A link in a directory of the node's own, so that `ps` does not show the random part of the path.* The intruder would have to guess that part. But a container that is given `/dev/shm` could not follow the link,
  and every tool that resolves links before it starts another, as with `realpath`, shows the path again. It was weighed and not built: it breaks ordinary use, and closes nothing.

**Why no fix is left.** A tool looks its path up anew at each open. The files are in `/dev/shm`, the only large tmpfs that a user has, so the look-up reaches them in one of three ways: by a name in `/dev/shm`, by a descriptor in `/proc`, or by a mount.
Anyone can take the name once it is free, and a cleaner with the user's rights can always free it. The descriptor fails in containers. A mount that other processes see takes root, who can as well give the node the capability for `--immutable-datasets`.

So exempt `/dev/shm/plasmid-datasets-*` from cleaners. `RemoveIPC` spares system users, such as that of the systemd unit.

**Fix.** No name in `/dev/shm` is [given out any more](../covers.md). A command gets mounts, and `Dataset.path` is the master copy's name or a private copy of a put. The argument above assumed that every name must lead to the node's memory.

**Test.** `test_a_path_that_was_given_before_a_cleaning_leads_to_no_other_users_file` and `test_a_command_keeps_its_covered_files_though_another_user_takes_their_name`.
`test_a_command_is_killed_when_another_user_takes_its_inputs_name`, `test_an_open_dataset_gives_no_path_that_has_become_another_users`.

**Cost.** A node that has had a dataset has one more thread, and an inotify instance. It goes without them if it can have none.

**Review.** An independent review removed the directory under 24 loads, and made and removed names in `/dev/shm` without a pause beside a command. No open gave wrong bytes, the command was not killed, and it got its signals.
By reading, over 128 nodes of one user on one machine can use up his inotify instances.
