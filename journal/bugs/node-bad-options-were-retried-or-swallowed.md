# A bad option was retried for ever, or silently made a cluster of one

Status: fixed.

**Who found it.** Two independent testers (models).

**How it showed.** `timeout = "1ms"` or `join = "catalog"` gave status 1, so systemd restarted the node every 2 s. `--rack= --join=HOST:PORT`, as from an empty variable, and `join = []` each started a cluster of one.
Such a node looked healthy, confirmed puts with one copy, and discarded them at SIGTERM.

**Cause.** Only the parser's errors gave status 2, and values were checked while resources were taken. CLI11 reads `--name=` as `--name`, and takes the next word as its value. An empty list counted as no line.

**Fix.** What depends on the options alone is checked first (a third tester found addresses and the catalog's options left out), and gives status 2. `--name=` has an empty value. A value that begins with `--`, and an empty list, are refused.

**Test.** `test_a_mistake_that_no_restart_mends_has_the_status_that_stops_systemd` and `test_a_mistake_in_the_file_is_pointed_out`.

**Cost.** A cluster of one must leave `join` out.
