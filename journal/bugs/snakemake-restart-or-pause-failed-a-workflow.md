# A node's restart, or a holder's short pause, failed a Snakemake workflow

Status: fixed.

**How it showed.** By an independent review. After its node had restarted, every later job of a running workflow failed with `NodeUnreachable`. And a put whose holder paused for `T/5` was called a missing input.

**Cause.** The plugin connected once. It took a name's existence from a listing, which leaves out the nodes that are slow to answer.

**Fix.** It connects anew when its connection has ended. It calls a name missing only once an open has raised `ObjectLost` or `ObjectFreed`.

**Test.** `test_a_workflow_goes_on_after_its_node_has_restarted`, `test_a_put_is_not_missing_while_its_holder_pauses`.

**Cost.** While a node is down, a name that really is missing takes `0.7 T` at each look. One that a listing has missed is fetched to the node that plans the workflow.

**Review.** An independent review found nothing against the fix, by reading.
