# A move to etcd that failed at its end could not be repeated

Status: fixed.

**Who found it.** An independent tester (a model), by reading.

**How it showed.** If `--init` failed after it had stored the rows, a second run said that etcd had a catalog, and the directory was never retired.

**Cause.** Any rows at all were refused.

**Fix.** The very rows that it is to store are no obstacle.

**Test.** `AboveEtcd.AMoveCanBeRepeatedUntilACatalogHasWritten`.

**Cost.** None.
