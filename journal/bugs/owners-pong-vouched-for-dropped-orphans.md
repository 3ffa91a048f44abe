# A holder's pong vouched for primaries that it had dropped as orphans

Status: fixed.

**How it showed.** By reading, and then in a scripted test of the holder. A holder hashes its primary for a drain's first round, and is then cut off from the owner for `--orphan-time`, while the
drain is paused or waits for another owner. It drops the primary. After the cut it answers the last round's probe in the same incarnation, so the drain gives up the only copy.

**Cause.** The holder's word that it had dropped everything was lost with the connection, and was repeated only at its next report or when a reader asked.

**Fix.** The holder also repeats it ahead of its first pong to the owner's node.

**Test.** `Lease.AnOwnerWhoseCopiesWereDroppedIsToldSoAheadOfAPongToItsNode`.

**Cost.** An owner that is still silent is probed for one more `--orphan-time` if its node pings the holder.

**Review.** An independent review found nothing, by reading.
