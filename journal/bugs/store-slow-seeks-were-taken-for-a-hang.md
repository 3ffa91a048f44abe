# A gather of small spilled objects on a healthy hard disk raised ObjectLost

Status: fixed.

**How it showed.** An independent tester of the nodes found it. A disk made 200 reads a second. A gather of 20,000 objects that were not neighbours in the file failed after a minute, saying that the disk hung. Spilling into scattered holes did the same.

**Cause.** A job was bounded by its bytes alone, so it could have 131,072 seeks. A disk is taken to hang when one job lasts too long.

**Fix.** A job has at most 128 seeks, whether it reads for workers or peers, or writes.

**Test.** `DiskJobs.*`.

**Cost.** Speed: scattered small objects take more jobs, so a fast disk has fewer reads to work on at once.
