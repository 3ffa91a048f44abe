# A job's freed object gives `ObjectLost` while its steward cannot answer

Status: open.

**How it showed.** In the promise check's profile `choked`, with seed 5303 at 3039d905. Two gets of detached objects raised `ObjectLost` instead of `ObjectFreed`, over `T` after the free. In the one that was read, the steward's large packets were being reset.
The same happens to a reader that is cut off from the steward. The check only notes that, since promise 10d allows it.

**Cause.** Four nodes record a free, and the reader learns of it only from the steward. When it asks the other members, they say only whether they have a copy.

**Why it is open.** The get fails either way. The recorders could answer that question too, which was not built.

**Test.** `test_a_freed_object_is_not_called_lost_while_its_steward_is_choked`, expected to fail, and not run with the suite.

**Cost.** None.
