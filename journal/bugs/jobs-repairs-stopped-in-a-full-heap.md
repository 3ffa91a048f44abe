# In a full heap, two repairs that waited for their own node stopped all the others

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** A node with a heap of 64 MiB had scattered into 640 jobs, to 200 nodes. A cut of 4 s left its heap full. When a tenth of the machines then vanished, 22,862 objects stayed at one copy beside members with room, and the next loss cost some of them.

**Cause.** There were three.
1. Each steward kept a record of every probe that it had ever made. The cut had all 640 probe all 200 holders, which took 20 MiB for good.
2. A full heap gives only two stewards a permit to repair. Each had one placement left, on the full node itself. That offer was meant to be refused unless there was room. But the refusal asked only whether the store had a spare entry, while the arrival also needs heap for its fetch. So it waited for a whole `--full-timeout`.
3. A permit came back only when its steward had no task at all, so the other 638 waited too.

**How it was traced.** By logging the tasks of the permits' holders. The first guess had been a task for a lost object that never ends, but those are given up at once.

**Fix.** A steward forgets the probes that were answered. An offer that may go elsewhere is refused where it finds no heap. And when no permit has been given or returned for a fifth of `--timeout`, two more are given, as long as all together take no more than two of the largest would.

**Test.** `HeapForPeers.ARepairThatCouldGoElsewhereIsRefusedAtOnceByAFullHeap` and `HeapForPeers.RepairsThatWaitDoNotHoldUpAllOthersInAFullHeap`. In the case above the heap now rests at 49 MiB, and all is repaired within 12 s.

**Cost.** None.
