# A stored file's name ran as shell code

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `plasmid run --input F=dataset-... -- sh -c 'wc -c <"{F}"'` ran the `$(...)` in the name of a file that somebody else had put.

**Cause.** A snapshot's path ends with the stored name, which the caller never typed, and `{NAME}` was replaced by that path wherever it stood.

**Fix.** If that name is not plain and was not typed, `{NAME}` may only be a whole argument, or an option's value. Elsewhere the run is refused before the command, and the error points to `"$NAME"`.
Quoting cannot work, since the placeholder may already be in quotes of either kind, or in no shell at all. A link with a plain name would silently change what `cp` and `find` do.

**Test.** `test_a_stored_name_never_runs_as_code` and `test_a_plain_or_typed_name_may_be_in_a_script`.

**Cost.** A script with a quoted `{NAME}` for a put whose name has a space must use `"$NAME"`.
