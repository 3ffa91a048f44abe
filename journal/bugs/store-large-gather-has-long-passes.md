# On a busy machine, a gather of millions can still make its node seem dead
Status: open.
Reproducer: `transfer_large_gather_makes_its_node_seem_dead`

**How it showed.** With about three runnable processes for each core and a timeout of 1.5 s, a gather of 2 million objects raised `NodeUnreachable`, in three runs of three. It passed in two other runs, and failed again with about one runnable process for each core. Nothing is lost.

**Cause.** Not traced. Taking a gather's room, its reply and its release are still one pass each over all its objects, and are the likely cause.

**Fix.** None was tried. Those passes would have to go in steps, while the room is still given whole or not at all.

**Test.** `test_a_gather_of_millions_never_stops_its_node_for_long` is expected to fail, and is too costly to run with the suite.

**Cost.** None.
