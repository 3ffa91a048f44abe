# No catalog started with SQLite 3.46 or later

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `plasmid catalog --dir` exited with "no such table: 1" just after a successful `--init`, and so did `LocalCluster` and `plasmid up`.

**Cause.** The check at the start selected from `pragma_quick_check(1)`. From 3.46 on, the argument of that form is a table's name, and not a limit on errors.

**Fix.** The argument is gone. Only the first row is read anyway.

**Test.** Every test that starts a catalog, when it runs against such a library. The tester's case passes with conda-forge's 3.46.1.

**Cost.** None.
