# `plasmid run`, `plasmid down` and `LocalCluster` failed on conda's Python

Status: fixed.
Reproducer: `commands_fail_on_a_conda_python`

**How it showed.** `AttributeError: module 'os' has no attribute 'pidfd_open'`, and `plasmid down` left its nodes running.

**Cause.** Python has `os.pidfd_open` and `signal.pidfd_send_signal` only if the kernel headers that it was built with had those calls. conda-forge builds with old ones.

**Fix.** The native module makes both system calls.

**Test.** `test_the_commands_and_a_local_cluster_work_on_a_python_without_pidfd_functions`. `make pythons` runs the commands on conda-forge's own builds.

**Cost.** None.
