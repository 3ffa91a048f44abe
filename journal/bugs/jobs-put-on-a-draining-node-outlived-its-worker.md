# A put on a draining node outlived its killed worker

Status: fixed.

**Who found it.** The simulator, in its kind `datasets`.

**How it showed.** A worker was killed while its put on a draining node waited for its copies. The dataset stayed, though nobody had its name, and could have fewer copies than were asked for (10d).

**Cause.** A node frees the unfinished puts of a worker that ends. A draining node counted a put as finished once it had passed it on, and not when the worker's request for its copies was met.

**Fix.** Both kinds of node count alike.

**Test.** `DatasetDrains.LeaveNothingOfAPutWhoseWorkerEndsBeforeItAsksForItsCopies`.

**Cost.** None.
