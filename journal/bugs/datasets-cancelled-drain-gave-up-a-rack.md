# A cancelled drain left both primaries of a dataset in one rack

Status: fixed.

**How it showed.** An independent tester of the operator's tools found it. With two racks and 200 datasets of two copies, one cancelled drain left 23 to 55 of them in one rack for good. The loss of that rack then lost them.

**Cause.** A draining node becomes its own keeper, and its usual keeper goes on taking it for draining. After the cancel, the node's stand-in in its own rack was let go. The usual keeper then made a primary in the other rack, and told the node to leave. A handover counts its witnesses, and not their racks.

**Fix.** A keeper now says whether the handover would give up a rack. A node that is not draining ends such a handover. The keeper learns at its next poll that the drain is over, and lets another primary go.

**Test.** `DatasetRacks.ANodeWhoseDrainWasCancelledKeepsItsRacksOnlyPrimary`. The tester's case passed 3 of 3 runs of eight cancels, and had failed each by its second.

**Cost.** `ReleaseDataset` has 8 more bytes.

**Wrong guesses.** A first test only held back the keepers' suggestions, and passed without the fix. The keeper must also miss the end of the drain.
