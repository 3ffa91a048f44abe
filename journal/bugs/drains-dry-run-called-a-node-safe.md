# `plasmid drain` called a node safe although objects would die with it

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** On a lone node with a dataset, `--dry-run` said that no object would die. `--force` said "It can be stopped" just after it had listed objects that would.

**Cause.** The command asked only what the node's workers own.

**Fix.** The dry run also counts the node's copies, and says whether another member is up. A forced drain says that a stop ends the workers' objects.

**Test.** `test_no_drain_command_calls_a_node_safe_while_objects_would_die`.

**Cost.** None.
