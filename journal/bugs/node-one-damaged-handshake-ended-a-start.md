# One damaged handshake ended a starting node, and a refusal was called silence

Status: fixed.

**Who found it.** Two independent testers (models).

**How it showed.** One flipped bit in the catalog's first answer made a node exit, and blame its secret. And after a change of secret that had missed the catalog, every call said that the catalog "does not answer".

**Cause.** An answer that does not open looks like another secret's, and the first such answer was believed. For calls, every cause of the handshake was turned into the catalog's absence.

**Fix.** A starting node exits only once the refusal has outlasted two more dials' time. A call says that the catalog refuses the node's secret, encryption or version.

**Test.** `test_one_damaged_handshake_does_not_end_a_starting_node` and `test_a_call_says_that_the_catalog_refuses_the_secret`.

**Cost.** A node with a wrong secret exits 1.25 s later. A worker of 3.0 reports the new cause without its words.
