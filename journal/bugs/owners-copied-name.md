# A second node with a copied name made holders destroy a living owner's objects

Status: fixed.
Reproducer: `owner_duplicate_name_destroys_saved_objects`

**How it showed.** A node was started with another's `--advertise`. Holders dropped every copy of the owners on the rightful node.

**Cause.** The second node dialed the holders, was asked about owners that it did not know, and answered `OwnerGone`. That was taken as proof,
although the name was only the dialer's word. With a holder's name, the second node instead made owners believe that the holder had restarted empty.

**Fix.** `OwnerGone` counts only if the owner ran on the node that says so, or if that node has answered a dial. Otherwise the holder dials the
address, asks there, and resets a link that has misled it. An owner asks a holder that seems to have restarted for all its copies, so it finds the
rightful one's again.

**Test.** `test_a_second_node_with_a_copied_name_destroys_nothing`, for an owner's name and a holder's, and
`Lease.ACallerThatDoesNotKnowTheOwnerIsBelievedOnlyIfItsAddressAgrees`.

**Cost.** After a restart, the end of the old owners can take one more connection to prove. `OwnerGone` grows by 8 bytes. While both nodes run they
still take each other's links, so calls that need that name can fail.

**Review.** An independent review found that the second node could still [take primaries](owners-copied-name-takes-primaries.md). It now refuses to start while the first answers. By reading, no denial on an accepted connection ends a lease.
