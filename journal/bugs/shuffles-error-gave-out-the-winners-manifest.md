# Freeing the ref of a shuffle's `KeyExists` mixed two attempts

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A rerun with other pieces raised `KeyExists`, and its handler freed `error.ref`, as is usual for a key. The next rerun won, and readers saw partitions of two attempts.

**Cause.** The ref was the winner's manifest, whose key is the only record of which attempt has won.

**Fix.** The error has no ref. No other call gives out a shuffle's objects.

**Test.** `test_other_pieces_get_no_ref_whose_free_would_let_them_in`.

**Cost.** A handler that reads that `ref` must change.
