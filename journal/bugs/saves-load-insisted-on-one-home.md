# A save that had succeeded could never be loaded

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A shuffle with one large partition exceeded its quota on one node in every load, even among twice as many nodes.

**Cause.** A load gave each object one home, and failed if that refused it. It also spread objects in the order of the manifest, so a large one could come when no node had room left.

**Fix.** A load plans all homes first. It keeps a shuffle with its readers only if that leaves room. Otherwise it spreads the largest objects first, or uses the homes that they had, which a save now records. What a node refuses goes to others. If its own store will be tight, the caller fills that last, since every object passes through it.

**Test.** `test_a_skewed_shuffle_loads_within_its_quota`, `test_what_full_stores_have_held_loads_in_as_many`, `test_a_load_passes_over_a_node_that_others_have_filled`.

**Cost.** A load into tight stores reads some packs twice. A node that others have filled can cost one `--full-timeout`.
