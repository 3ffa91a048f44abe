# `plasmid run` and the libraries saved a dataset on one node by default

Status: fixed.

**Who found it.** A review of the promises (by a model).

**How it showed.** One crash lost an output or a library's put, which has no master copy. `plasmid put` and jobs made two copies.

**Cause.** Each of the three had a default of its own.

**Fix.** All leave the number to the node: two, or one until there is a second node.

**Test.** `tests/cluster/durability/test_default_copies.py`, with `OfLibrary` and `OfRun`.

**Cost.** Such puts take twice the room and wait for a transfer. They fail if every other member is silent or full, even at the end of a long command. `copies=1` gives the old behaviour.
