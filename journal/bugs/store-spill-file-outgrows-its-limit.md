# The spill file took more of the disk than its limit
Status: fixed.
Reproducer: `store_spill_file_outgrows_its_limit`

**How it showed.** A file with a limit of 32 MiB had 55 MiB of blocks, after most of its small objects were freed.

**Cause.** The limit counted live bytes, but a block stays taken while any object in it lives.

**Fix.** The limit counts the blocks of 4 KiB that any object touches.

**Test.** `SpillFiles.ABlockCountsTowardTheLimitWhileAnyObjectKeepsIt`.

**Cost.** Availability: a fragmented file is full sooner, for objects that fit none of its holes.

**Review.** An independent review read the count of blocks and reran the reproducer. It found nothing.
