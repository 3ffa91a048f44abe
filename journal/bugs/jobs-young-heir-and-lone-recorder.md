# A restarted seed called an object lost, and drains left a free on one node

Status: fixed.

**How it showed.** In 2 of 1,500 simulator seeds of the kind `dataset-waves`. Both gave a false `ObjectLost`.

**Causes.** In seed 20000001237 the seed node and one other restarted together. They knew only each other, so the heir's roll call ended before the node with the copy had dialed.
In 20000000671 a free was forgotten after one crash. Three nodes had recorded it, and probably two of them had since drained and left it to the steward alone.

**Fix.** Without `--peers`, no roll is complete in a node's first `T/4`, or 2.5 s. A node keeps its freed sets while fewer than four others could record them.

**Test.** Both seeds pass, but other changes came between the two runs, and neither fix has a test of its own.

**Cost.** Such a young heir's lists and final answers wait that long, and its frees go to every member.

**Two more of the kind.** In seed 17000001405 such a young node raised `JobEnded` for a living job, and it now waits too. Seed 17000002863 still fails in that way: its node's only seed is dead, so it reaches no member at all.
In the promise check's profile `jobs`, with seed 5507, `locations` named no holder of a living object just after its founder's death. That was not traced. An heir now gives no empty list before its roll is complete, and a caller without an answer asks the members every two ticks.
