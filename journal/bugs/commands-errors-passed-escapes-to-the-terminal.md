# Errors passed a label's escape sequences to the terminal

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `StoreFull` named another user's job, whose label set the terminal's title and cleared it. A key did the same through `plasmid run --snapshot`.

**Cause.** Lists and logs escaped such text, but errors were printed as they were.

**Fix.** The text of every `plasmid.Error` escapes what is not printable, which also covers tracebacks. So do the commands' other complaints and a snapshot's warning. A C++ program gets the message as it is.

**Test.** `test_errors_show_a_labels_and_a_keys_escapes_as_text`.

**Cost.** None.
