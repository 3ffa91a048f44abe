# One broken connection made a healthy node seem down

Status: fixed.

**How it showed.** A tester's history check had 17 calls of `overview()` that called a healthy node down, while connections were being reset. With a proxy that reset one connection, `plasmid status` exited with 1.

**Cause.** A survey dialed again only if its connection was older than its own node's listener. Any other break was its verdict.

**Fix.** A visit has three connections, within its 3 s. Another tester found that the first fix missed a clean end in the middle of a report.

**Test.** `test_one_broken_connection_does_not_make_a_node_seem_down`.

**Cost.** A proxy with nobody behind it is dialed three times for each survey.
