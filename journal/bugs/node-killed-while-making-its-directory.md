# A node that was killed while it made its directory of datasets left it for good

Status: fixed.

**How it showed.** An independent tester's promise check found an empty `/dev/shm/.plasmid-XXXXXX` after the profile `handovers`, with seed 2961. Each of 40 aimed kills then left one.

**Cause.** The directory gets the name that sweeps look for only once it is locked.

**Fix.** A sweep also removes the user's own empty and unlocked directories of the first name. A node that loses its directory that way makes another.

**Test.** `test_a_sweep_removes_a_directory_that_a_node_was_making`.

**Cost.** A second listing of `/dev/shm` for each sweep.
