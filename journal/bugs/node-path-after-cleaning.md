# A dataset's path that was given before `/dev/shm` was cleaned can lead to another user's file

Status: open.

**How it showed.** A command has a dataset's path. A cleaner removes the node's directory of datasets, and another user, who has seen the path in `ps`, makes it again. The command then opens his file.

**Cause.** The command opens the path by itself, and anyone can make a name in `/dev/shm`.

**What was tried.** [Nodes and workers now check the directory](node-dataset-directory-by-name.md), and a path cannot be guessed. Three more ways were weighed and not built. A path through `/proc/PID/fd` ends with that process, though a dataset's files must outlast the node, and users of `--group` cannot follow it. Taking the name back on an `inotify` event is a race that the intruder can win. A parent that only the node's user can write to needs root to make it, or is under `/run/user`, which is small and is cleaned at the same moment. What was built is detection: [`plasmid run` now fails and saves nothing](tools-run-after-cleaning.md) after such a cleaning. But its command has read the file by then, and a path from `datasets.open` has no such check. Exempt `/dev/shm/plasmid-datasets-*` from cleaners.

**Test.** `test_a_path_that_was_given_before_a_cleaning_leads_to_no_other_users_file`, expected to fail.

**Cost.** None.
