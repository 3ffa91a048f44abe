# The heir of many jobs overran its heap, and repaired nothing

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** Four nodes with heaps of 32 MiB each had one object in each of 1,400 jobs. After one crashed, its heir had 42 MiB, and 17 of 2,800 copies were made again. A second crash lost 916 objects.

**Cause.** A steward took 14 KB however small its share, and an heir appointed one for each share without asking its heap. All the shares of a node go to one heir. With the heap over its limit, no record and no copy was taken. The manual gave a share no cost.

**Fix.** Once half of its heap is used, an heir has only so many more stewards, and the shares [take turns](../../src/jobs/turns.h). A share that is counted and repaired rests, and is due again at any question about it or any change of the view. A steward also makes its random generator only when it needs one, which saves 2.5 KB. The manual has the cost.

**What failed.** Turns alone kept the heir within its heap, but the same 916 objects were lost. The nodes' own 1,400 stewards had left 2 MiB for new copies, and the roll calls took that.

**What was not done.** A founder's shares take no turns, since only it knows of their lost objects. Nor is their number limited: a heap that they fill takes no repairs, like one that objects fill. In that set-up the repairs after a second crash did stop so, with nothing lost.

**Test.** `HeirsOfMany.*`, and `test_an_heir_of_many_jobs_keeps_to_its_heap_and_repairs_them` in `make soak`. With every heir held to between one and three turns, 14,000 seeds of jobs had no loss and no wrong list.

**Cost.** On such an heir, `refs` took `T/20` for a share that rests, and the repairs took `2 T`. Meanwhile [`jobs` raises](jobs-list-raises-while-shares-take-turns.md). The share's lost objects are forgotten when it rests, and a cut between the heir and a holder that the view does not show goes unrepaired.
