# A job's freed object gave `ObjectLost` while its steward could not answer

Status: fixed.

**How it showed.** In the promise check's profile `choked`, with each of the seeds 5303 to 5305 and 5401. Gets of detached objects raised `ObjectLost` instead of `ObjectFreed`, over `T` after the free, while the steward's large packets were being reset.

**Cause.** Four nodes record a free, and the reader learnt of it only from the steward, even if its own node was one of the four. The other members said only whether they had a copy.

**Fix.** A member that knows of the free answers `Seek` with it, and the reader's node asks itself too.

**Tests.** `Heirs.ARecorderTellsAReaderThatSeeksAFreedObject`, and `test_a_freed_object_is_not_called_lost_while_its_steward_is_choked` in `make soak`.

**Cost.** None.
