# A duplicate attempt took the place of a shuffle's sound pieces

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** In a job with one copy, a producer wrote its pieces to the reader's node. A duplicate on another machine got `False`, and that machine was killed. The read then raised `ObjectLost`.

**Cause.** Any attempt with the same pieces replaced the winner's manifest with one on its own node, and freed the winner's packs, whether they were lost or not.

**Fix.** It reads the winner's manifest and packs whole, and leaves them if they are sound. After a loss it replaces only the groups that have one.
It reads in ranges. At first it fetched each pack, which a node with a smaller store could not.

**Test.** `test_a_duplicate_takes_nothing_from_the_winner`, `test_a_rerun_reads_packs_that_are_larger_than_its_own_store`, and `test_a_reader_goes_on_where_it_was_once_a_rerun_has_mended_one_group`.

**Cost.** A duplicate reads all the pieces in place of writing them. If the winner's holder has only just failed, a rerun waits for that verdict, up to a timeout.
