# A duplicate attempt took the place of a shuffle's sound pieces

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** In a job with one copy, a producer wrote its pieces to the reader's node. A duplicate on another machine got `False`, and that machine was killed. The read then raised `ObjectLost`.

**Cause.** Any attempt with the same pieces replaced the winner's manifest with one on its own node, and freed the winner's packs, whether they were lost or not.

**Fix.** It reads the winner's manifest and packs whole, and leaves them if they are sound. After a loss it replaces only the groups that have one.

**Test.** `test_a_duplicate_takes_nothing_from_the_winner`, and `test_a_reader_goes_on_where_it_was_once_a_rerun_has_mended_one_group`.

**Cost.** A duplicate of 32 MiB among eight local nodes takes 31 ms where it took 25, by the medians of three interleaved runs of 30. If the winner's holder has only just failed, a rerun waits for that verdict, up to a timeout.
