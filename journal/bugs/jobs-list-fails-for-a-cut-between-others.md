# A list fails on a node that reaches everything, while others are cut off from each other

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** Two nodes are cut off from two others, and a writer leaves, whose records pass to one of those four. On a fifth node, which reaches all of them and can read every object, `refs` raises `NodeUnreachable` for as long as the cut lasts. It names nodes that answer the caller. Nothing is lost, and no list is short.

**Cause.** Only a share's steward gives its refs. An heir that cannot reach a holder has no record of that holder's objects, so its page is no verdict, and the list asks the same heir until its time is up.

**What was tried.** Nothing was built. The list would have to ask the missing member itself. A `Seek` says only that a member has an object, and a ref needs its size and checksum too, so that takes a new message.

**Test.** `test_a_list_succeeds_on_a_node_that_reaches_both_sides_of_a_cut`, expected to fail.
