# While the catalog restarted, a freed object gave `ObjectLost`

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** After a rolling restart, gets of four freed objects raised `ObjectLost` during an outage of a quarter of the timeout.

**Cause.** An heir that had yet to read a share's frees gave its verdict without them from the instant at which its connection broke. The catalog's absence had several clocks.

**Fix.** `catalog::Client::is_given_up` says when a call would have given up on the catalog. An heir's verdicts, its answers to `locations`, and drains go on without the catalog only from then.

**Test.** `test_a_freed_object_is_not_called_lost_while_the_catalog_restarts`.

**Cost.** In the first `0.8 T` of an outage, a get of a lost object of a dead founder waits for the catalog.
