# A load succeeded with a loss, or with other bytes

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** Three ways: a node crashed during a load by one command; a node with a shuffle's pieces crashed between two parts; and a program put other bytes under a key between two parts. Each load exited with 0.

**Cause.** Only a load in parts was checked, and only for the names of the job's own keys.

**Fix.** Every load ends with one check: the job and each shuffle are listed whole, and each key's size and checksum are compared with the manifest. A clash raises `KeyExists`.

**Test.** `test_a_load_never_ends_with_a_loss`, `test_a_load_never_ends_with_other_bytes_under_a_key`.

**Cost.** One listing of the job and of each shuffle. A load of 99,000 small objects went from 0.43 to 0.58 s, and one of large objects did not change.
