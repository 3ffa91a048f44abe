# A listing left out healthy nodes if other listings were ahead of it

Status: fixed.

**How it showed.** An independent tester of the operators' tools found it. Three nodes held 6,000 datasets, behind a link of 100 Mbit/s. Of sixteen listings at once, eight succeeded with an empty list.

**Cause.** A listing ended after four beats without news of its own, but a member answers listings in order. News also stopped counting after 0.7 of a timeout, which cut a long list short.

**Fix.** Silence is counted for each member, and its answers to earlier listings are news too. A list may take any time, since it comes in [pages](datasets-listing-killed-its-node.md).

**Test.** `DatasetListing.WaitsForAMemberThatIsAnsweringOtherListings`.

**Cost.** None. A member that sends no page for four beats is still left out, as documented.
