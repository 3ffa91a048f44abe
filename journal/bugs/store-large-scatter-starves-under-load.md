# On an overloaded machine, small scatters can starve a large one
Status: open.
Reproducer: `test_a_large_scatter_is_not_starved_by_small_ones_that_overlap`, rarely.

**How it showed.** Six workers kept scattering a tenth of the stores each. A scatter of nine tenths raised `StoreFull` after its `--full-timeout` of 20 s, while five of them held room on its node.
That happened once, in a run of the whole suite on a busy machine. It did not recur in about 400 runs under load, with stuttering nodes or slow workers. Once, with nodes that were stopped nearly all the time, a small scatter timed out behind the large one instead.

**Cause.** Not known. A node closes its line only if the oldest call [would fit but for those that have passed it](../bookings.md). There are two suspects:

- A node forgot that a tenant had passed if it surveyed its tenants before that one's first object was whole. Load makes that likelier.
- A closure starts at 50 ms, and starts there again whenever the head of the line changes. Slow workers may need seconds to give their room back.

**Fix, in part.** Passes are now kept apart from the tenants' records, and `BookedRoom.APassIsRememberedUntilItsObjectsArrive` tests that. Since the failure could not be reproduced, nothing shows that this is enough.
