# Frees for many owners, workers or holders at once took their node's heap, whatever was left
Status: fixed.
Reproducer: none; an independent review of the heap's budget found it.

**How it showed.** One free of 60,000 refs for each of 16 owners made the caller's node grow by 7 MiB. With millions, in a cgroup that has little to spare, the node could be killed.

**Cause.** A node never refused a free, and the window of [a large free](store-large-free-gets-its-node-killed.md) was for one call and one owner.
The owner had the same mistake: it sent every holder all its drops at once, and kept a second list for each. That is 40 MB for one batch of objects that 600 nodes have read.

**Fix.** One call's owners share its window, with at least one batch for each. A node that has no heap for a batch puts it off, and the worker sends it again when another has been answered. A worker's only batch is always taken, so frees always go on.
An owner's holders share one list of a batch's numbers, and a window of 65,536 drops. Each has at least 256 of that window, so a silent holder holds up no other.
A full batch does not wait for a holder that has already been silent for a tenth of `--timeout`. Before, each window of a large free waited that long.

**Test.** `test_frees_for_many_owners_do_not_make_a_node_grow`, `Heap.AFreeThatThereIsNoHeapForIsPutOffUnlessItIsItsWorkersOnlyOne`, `Freeing.*` and `LargeDrops.*`.

**Cost.** While the heap is short, a worker's frees go one batch at a time, and a silent owner delays those behind it by a timeout. The call raises at the first silent owner, and the rest is freed afterwards.
Protocol: an empty `Done` tells a worker to send its `Free` again.

**Review.** An independent review freed 65,000 objects that 150 nodes had read, on a full node, and ran the promise check with its huge frees. It found that [`close()` cut off a free](client-close-cuts-off-a-failed-puts-free.md), which is fixed.
