# A host's name stood for one address, for good

Status: fixed.

**How it showed.** An independent tester (a model) found it. With DNS a second late, each restarted node became a guest, and a rolling restart lost everything. A peer at a new address stayed down. With one name for all nodes in `--join`, each made its own cluster.

**Cause.** A name that had resolved was not looked up again, and only its first address was kept, which is the machine's own.

**Fix.** A name is looked up again while no member is up at its address. A name in `--join` stands for all its addresses.

**Test.** `test_the_name_of_a_peer_that_is_down_is_looked_up_again`, `test_a_name_in_join_stands_for_all_its_addresses`.

**Cost.** Each node looks up each absent host every 16 s.
