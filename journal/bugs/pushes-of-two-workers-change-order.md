# Pushes of two workers on one node can change order

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** One thread pushes through connection A, then B, then A, to one destination. The third object can be visible there before the second. That breaks promise 5a. One connection's pushes keep their order.

**Cause.** `push` returns once its message is in the worker's socket, and the node reads all that one worker has sent before it turns to the next.

**What was tried.** Nothing was built. To wait for the node's word would end the promise that `push` returns at once, even while the node is paused. The other way is a time stamp in each push, and a node that reads all its workers once more before it queues one.

**Test.** `test_pushes_of_two_workers_keep_the_order_in_which_they_were_made`, expected to fail.
