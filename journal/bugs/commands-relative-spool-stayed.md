# `plasmid put -` left its spool behind under a relative `$TMPDIR`

Status: fixed.

**How it showed.** A copy of the whole input stayed on disk.

**Cause.** The janitor runs in `/`, and was given the relative path.

**Fix.** The janitor makes its path absolute.

**Test.** `test_a_spool_in_a_relative_directory_is_removed`.

**Cost.** None.

**Review.** An independent review read the janitor, and found nothing.
