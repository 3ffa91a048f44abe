# On a draining node, a failed `plasmid run` left its first output saved

Status: fixed.

**How it showed.** An independent tester (a model) found it. The node was stopped while the run read its second output. The first kept two primaries for good, and no message named it.

**Cause.** Each output was sealed as soon as it was loaded, and a draining node saves whatever is sealed on other nodes, and commits it. A drain that began between two outputs did the same.

**Fix.** The puts of one call are a batch, which the node seals only once the last is loaded. A draining node then passes them on with one commit. If the node dies after that, the error names them all.

**Test.** `test_a_drain_saves_no_output_before_all_are_loaded`, `test_a_draining_node_saves_all_outputs_on_others`.

**Cost.** `OpenDataset` has eight more bytes.
