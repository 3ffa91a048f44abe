# The catalog did not notice that its log was removed or damaged

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** After `catalog.db-wal` was removed, the catalog confirmed 20 keys into the nameless file, and lost them at its next crash. After a crash and one flipped bit in the log, it started without complaint and listed half of 100 keys.

**Cause.** Every commit goes to the log, and the catalog asked only whether the database had moved. SQLite takes a missing log for an empty one, and a frame with a bad checksum for the torn end of the log.

**Fix.** After each commit the catalog compares the log at the path with the one that is open. If they differ, it checkpoints from the open descriptor and begins a new log, before it confirms. A log that was truncated stops all commits.
`catalog.revision` has the revision of the last commit. A database that ends earlier is refused at the start, and its log is left as it is.
Reading the log's frames was the other option. It finds neither a missing log nor damage in the last commit, and the frames of a failed commit look like damage.
The file is not synced, so after a power cut it can lag by the kernel's writeback time. Damage to just those commits is then noticed only by the nodes, as an old copy.

**Test.** `CatalogDirectory.ALogThatIsRemovedWhileInUseLosesNothing`, `NothingIsConfirmedOnceItsLogHasBeenTruncated`, `ALogThatIsMissingAfterACrashIsNoticed` and `AFlippedBitInTheLogIsNoticedAndTheLogIsKept`.

**Cost.** Two `stat` calls and one unsynced write of 16 bytes for each commit. The format stays 1: the release before ignores the new file.
