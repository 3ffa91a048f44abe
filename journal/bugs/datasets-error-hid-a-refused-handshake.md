# In a cluster of mixed versions a dataset was reported as lost, with no word of the cause

Status: fixed.

**How it showed.** An independent tester of the operators' tools found it. The holder ran version 1.0, or had another `--encrypt`. An open said only that no node answers with a copy, and a put that too few nodes are in service.

**Cause.** Those errors had fixed words.

**Fix.** They end with the first member whose last handshake failed for such a reason, and the reason.

**Test.** `test_the_errors_of_datasets_name_a_node_that_differs_in_encrypt`.

**Cost.** None.
