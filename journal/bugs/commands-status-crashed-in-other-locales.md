# `plasmid status` crashed in a locale that is not UTF-8

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** With `LANG=en_US` it printed a traceback for a healthy cluster and exited with 1, which means that a node is down. `plasmid jobs` did the same for a label.

**Cause.** Standard output had the locale's encoding, and refused other characters.

**Fix.** Every command escapes such a character. `status` and `top` print `?`, which keeps their columns.

**Test.** `test_commands_work_in_a_locale_that_lacks_their_characters`.

**Cost.** None known.
