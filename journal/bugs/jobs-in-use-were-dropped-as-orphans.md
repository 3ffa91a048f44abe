# A connected driver's job was dropped as an orphan

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A full holder dropped 48 of 48 objects of a job whose driver was connected, in three ways. The driver's node was cut from the catalog for `--orphan-time`, and the catalog restarted. Or that cut healed, with 20 ms of delay each way. Or the node came back under another name.

**Cause.** A holder dropped a job's copies if the catalog heard every member and none had reported a use. A new catalog called everybody heard, a returning node was heard a round trip before its report, and a resumed job was in use only on a node with its old name. All three took the absence of a report for proof.

**Fix.** A job's objects no longer give way at all. Mending the three would have left a paused driver's results at risk, which promises 7a and 11f rule out. `plasmid jobs`, `plasmid status` and `StoreFull` now say when a job's driver is gone.
Holders of release 3.0 still ask, so the catalog always answers that a job is in use, and nodes go on reporting uses for a catalog of that release.

**Test.** `test_the_job_of_a_vanished_driver_stays_until_it_is_ended`, `CatalogJobs.AreAlwaysInUseToAHolderOfTheReleaseBefore`, and the simulator, which no longer excuses any drop of a job's object for silence.

**Cost.** The job of a driver whose machine has vanished keeps its memory until an operator removes the machine or ends the job. The catalog no longer writes a row for each use.
