# An open fell back to the master copy if its link was switched at that moment

Status: fixed.

**Who found it.** `test_random_faults_under_load_fail_no_bystander_and_give_no_old_or_mixed_bytes`, in 2 of 48 runs on busy cores.

**How it showed.** An open of `latest`, a link that the test keeps switching, had no copy in the node.

**Cause.** The scan resolves a path, and then checks that the path and its real name are one file, since a link in `/proc` need not lead where its text says.
A switch between the two made the path seem to have no real name, like a pipe's. The link itself was then scanned, and is neither a file nor a directory.

**Fix.** `real_name_of` looks up to 100 times before it says so.

**A wrong guess.** That three switches fell into one open which waited for a frozen node. The way to the root is taken only once, so a switch spoils no load.

**Test.** `test_an_open_gets_a_copy_though_its_link_is_being_switched`, which needs no fault.

**Cost.** Some hundreds of system calls for a path that does have no real name.
