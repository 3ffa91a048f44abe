# One name for etcd's members led only to the first

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** After that member died, every call that needed the catalog raised, though etcd had its majority.

**Cause.** Only the resolver's first address was dialed.

**Fix.** Each address of a name is tried in turn. A new connection also reads the certificates again, and the error for a bad URL leaves out any password.

**Test.** `test_one_name_for_all_members_outlives_each`.

**Cost.** None.
