# `plasmid run --job` mixed two runs' outputs, or saved a part of one

Status: fixed.

**Who found it.** Independent testers (models).

**How it showed.** - A rerun whose files had other names exited with 0, and the directory had both runs' files.
- A rerun that was refused for one file still gave its new files their keys.
- A signal between two requests left most of a large directory.
- An empty directory was confirmed, and its name led nowhere.

**Cause.** Each file's key was written by itself, and nothing looked at what else was under the output's key. A directory with no file had no key.

**Fix.** All the keys are one conditional write of the catalog, which succeeds only if each output's key has nothing at or under it, or exactly these bytes. An empty directory is an empty object whose key ends with a slash, as in S3, and `get`, `free` and `--input` know it.

**Test.** `test_a_rerun_with_another_result_saves_nothing`, `test_an_empty_directory_is_saved_and_read` and `test_two_runs_leave_one_whole_result_whatever_happens_at_any_step`.

**Cost.** A step is refused if other steps have written under its directory's key. Beside a node or a catalog of 3.0, keys are still written one by one.
