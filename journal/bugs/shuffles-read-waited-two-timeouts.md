# A shuffle's reader waited for a silent holder, and then for the catalog

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** With its pieces' holder and the catalog both paused, one step of `read_shuffle` raised after `1.7 T`.

**Cause.** After a loss the reader asks the catalog whether a rerun has replaced the pieces, and that question had a timeout of its own.

**Fix.** It gets what the failed read has left of `T`, and at least `T/20`. If the catalog has not answered by then, the loss stands.

**Test.** `test_a_reader_waits_one_timeout_for_its_holder_and_the_catalog_together`.

**Cost.** If the catalog is slow just then, the error may name a producer that has been run again already, or leave out others. The next read finds that out.
