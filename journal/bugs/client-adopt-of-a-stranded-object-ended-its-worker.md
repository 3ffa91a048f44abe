# An `adopt` beside a full disk ended its worker's objects and jobs

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A spilled object could not be brought back, since the disk took no more. Its `adopt` made the node drop the worker for breaking the protocol. That freed the worker's objects and ended its jobs, with results that had two copies.

**Cause.** It was a regression. A get had learned to read such an object into private memory, unless it was for an adoption. But the flag that it went by only meant "wait for room first", which an adoption's first try does not. So the worker named a view that the node had never given.

**Fix.** A get is told its purpose, and only a plain read takes a private copy. The `adopt` raises `StoreFull`.

**Test.** `test_adopting_a_stranded_object_costs_its_worker_nothing`.

**Cost.** None.
