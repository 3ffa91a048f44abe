# Pages that a device held were counted twice against the heap

Status: fixed.

**Who found it.** `test_a_draft_that_waits_for_memory_takes_none_of_small_files`, in one full run of five.

**How it showed.** Beside a discarded draft whose pages a device still held, every put raised `StoreFull` for want of heap, with 149 KiB of it in use and 16 MiB free.

**Cause.** The node withholds from its heap the memory that those pages have. It booked that as memory that it would soon allocate, so it asked the system for the same bytes once more.

It takes new pages in slices of 8 MiB, until 16 to 24 MiB are left. The test's cgroup left 23.5, and half a MiB of noise in the kernel's count let one more slice through. With 1 to 5 MiB more in the cgroup, or 30, the put failed every time.

**Wrong guesses.** That it was a race with a dataset's debt, or a brief dip in the free memory. 80 repeats with varied delays showed nothing, and one sweep over the cgroup's size showed it all.

**Fix.** Withheld memory lowers the heap's limit, and nothing else.

**Test.** `test_pages_that_a_device_holds_leave_the_heap_what_is_free`.

**Cost.** None.
