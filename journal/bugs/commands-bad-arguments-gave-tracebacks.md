# Some bad arguments gave a traceback, and a limit of 0 meant no limit

Status: fixed.

**How it showed.** An independent tester of the operations found it. `--copies 99999999999999999999`, an argument to `get` or `status --node` that is not UTF-8, and
`top` with an unknown `TERM` ended in a Python traceback. `--quota 0` and `--spill-limit 0` were taken in silence for no quota, and for 90% of the free disk. Giving such values to the other commands
showed the same for `free`, `--socket`, a huge port in `--http`, a binary file in `up --config`, and an empty command in `run`.

**Cause.** The commands passed values on that the bindings could not convert, and reported only `plasmid.Error` and `OSError`. The node's options use zero for "not given".

**Fix.** The commands check these values as they parse them, so `plasmid run` refuses such a `--copies` before its command has run. The node refuses a limit of 0.

**Test.** `test_a_bad_argument_gets_a_plain_sentence`, `test_top_names_a_terminal_that_it_does_not_know`, `test_a_bad_option_is_named`.

**Review.** An independent tester found the same traceback for `$PLASMID_SOCKET`, so `Store` now checks the path: `test_a_socket_in_the_environment_that_is_not_utf8_is_refused`.

**Cost.** A node whose configuration has `quota = 0` or `spill_limit = 0` no longer starts until that line is removed.
