# A child's view turned into another object's bytes after its parent had changed its IPC namespace

Status: fixed.

**How it showed.** A worker at its `ulimit -n` forked with a view, and then entered a new IPC namespace, in which another worker was at its limit too. The loan ended while the child still had the view, and the child read the next object's bytes.

**Cause.** The loan's token was [a page of System V memory](client-fork-without-a-descriptor.md), known by its id and size. Each namespace counts ids from 0, and each process counted sizes from 1, so the parent read the count of the other worker's page.

**Fix.** The token notes its namespace, and counts as held when it is looked at from any other.

**Test.** `test_a_loan_without_a_descriptor_is_not_ended_by_a_page_of_another_ipc_namespace`.

**Cost.** One `stat` for each look at such a loan. Without `/proc` there is no such token, and the loan lasts until the worker ends.
