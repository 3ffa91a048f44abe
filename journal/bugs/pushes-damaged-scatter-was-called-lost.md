# A scatter whose staged copy was damaged raised ObjectLost

Status: fixed.
Reproducer: `known_damaged_scatter_gives_object_lost`

**How it showed.** A bit flipped in the sender's staged copy, and a put on the destination took the scatter's room back just after the mismatch. The error was `ObjectLost`, where `ObjectCorrupt` was due.

**Cause.** Only the destination's fetch remembered the mismatch, and giving way ended that fetch.

**Fix.** The sender still pins its staged copy, and knows why that copy was dropped. It gives that reason, whatever the destination remembers.

**Test.** `Offering.AScatterWhoseStagedCopyWasDamagedIsCorruptWhateverItsDestinationSays`.

**Cost.** None.

**Review.** An independent review reran the reproducer, and found nothing by reading.
