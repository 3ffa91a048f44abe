# Messages for a closed standard error were written over saved objects

Status: fixed.
Reproducer: `node_log_overwrites_store_when_stdio_is_closed`

**How it showed.** With a node started as `plasmid node <&- >&- 2>&-`, a get returned a line of the log in place of an object's bytes. A worker started in that way did the same with any library's warning.

**Cause.** The system gives a new file the lowest free number, so the store's file became descriptor 2.

**Fix.** The native program, the Python commands and `connect` first fill whichever of 0 to 2 are closed with placeholders, on which reads and writes fail as before. `os::Fd` also moves any such number up, for a program that closes the three later. Moving alone would leave a moment in which another thread could write.

**Test.** `test_a_node_with_closed_standard_descriptors_logs_into_no_object`, `test_a_worker_with_closed_standard_descriptors_writes_into_nothing`, `test_a_command_with_closed_standard_descriptors_gives_them_to_no_file`.

**Cost.** A worker that starts with a closed standard descriptor finds that number taken after `connect`.

**Review.** An independent review read the fix and reran its tests, and found nothing.
