# The heap took memory that a dataset had given up, and the node was killed when the dataset took it again

Status: fixed.

**How it showed.** Found by reading the code, and then reproduced in a cgroup with 17 MB for the heap. A worker filled the heap with small objects while a dataset of 6,000 small files was loading, and the kernel killed the node when it made the files (B0a, M1).
The same happened at the free of a dataset of 20,000 files, if the heap had been filled meanwhile, or if a device held a dropped draft. Everybody's objects on the node are lost.

**Cause.** A dataset's room gives its pages back to the kernel, for its files to take. There were three mistakes.
- The heap's gauge took those pages for free memory. Only [drafts heeded the debts](client-held-seal-takes-a-datasets-memory.md).
- The room includes an estimate for the inodes and the manifest's heap. What an installed dataset takes less, its *slack*, looked free to the heap and to drafts, and is due at the removal. That is about 400 bytes a file, and more with long paths.
- The removal listed each directory as whole paths, which took more heap than the slack, and took the room back without trimming that heap. With paths of 1,250 bytes it took 67 MiB for 20,000 files.

**Fix.** The gauge subtracts the debts. While files are being made or removed a debt can be far too high, so the heap may then have what it could have had when that began.
The slack is measured over the installing, within a bound that the manifest gives, and stays owed until the removal. The bookkeeping of calls may use the slack, since calls end, and would otherwise fail at once whenever an open reads a large manifest.
The removal lists only names. The heap is trimmed after it, and after any work on a large manifest.

**Test.** `test_the_heap_takes_none_of_the_memory_of_a_dataset_that_is_loading`, `test_the_heap_leaves_a_dataset_the_unused_part_of_its_room` and `test_held_pages_leave_a_dataset_the_unused_part_of_its_room`. Without the fix the node is killed in each. `test_datasets_that_come_and_go_fail_no_call_in_a_tight_cgroup` guards against counting too much.

**Cost.** Four readings of the cgroup for each dataset, and a trim at each open of one whose small files and inodes take 16 MiB.
While the node reads a manifest, its heap counts twice, at about 250 bytes a file. In a cgroup with less than that to spare, puts and reads that need more heap wait meanwhile.
A neighbour that grows during an installing hides as much of the slack.

**The slack could still be taken.** On a node whose heap is full, new workers and calls may have the slack, and so may fetches and the records of detached objects while a large manifest is read. We reproduced it with workers: 1,000 idle ones took 18 MiB of a slack of about 60, and the free killed the node.
Detached puts on that node, during 20 s of opens, were all refused and did no harm. Fetches and other nodes' detached objects were not tried.
Now the removal of an installed dataset begins only if its slack is free, whatever has taken it, and is otherwise tried again at each beat. It does not wait if the heap is under 8 MiB, since [cached inodes](store-cached-inodes-count-as-used.md) could then hold the room for ever.
The test is `test_a_freed_dataset_waits_for_memory_that_workers_have_taken`, in which the node is killed without this.
The cost is that the room and the files stay until workers leave or objects are freed. The heap need not be the culprit: with more than 8 MiB of it, [a neighbour's cached inodes keep the room too](store-cached-inodes-keep-a-datasets-room.md). Each removal takes one more reading of the cgroup.
At first the look [missed two cases](store-removal-took-memory-that-was-gone.md).

**Review.** A tester found that 76 to 96% of detached puts raised `StoreFull` at once while a dataset of 80,000 files was opened in such a cgroup. Reads and the records of detached objects may now use the slack during such work: `test_an_open_of_many_files_fails_no_detached_put`. To let them use it always was tried first. The records of 1.2 million detached objects then took it, and the node was killed at the free.
The table of a worker's views had been left out, so a `get_many` could raise `StoreFull` during such work. `test_datasets_that_come_and_go_fail_no_call_in_a_tight_cgroup` failed in 5 of 42 runs for that reason. Views may now use the slack as reads do: `DatasetSlack.ViewsMayHaveItOnlyWhileAManifestIsRead`.

**Wrong guesses.** That the debts were all. With them counted, two of the tests still failed, which showed the removal's heap.
To owe the whole estimate for a dataset's life [had failed healthy seals](client-held-seal-takes-a-datasets-memory.md).
