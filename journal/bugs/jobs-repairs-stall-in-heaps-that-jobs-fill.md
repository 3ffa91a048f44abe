# Repairs stall where jobs fill the heirs' heaps

Status: open.

**Who found it.** An independent tester (a model), who tried to break [the fix for heirs of many jobs](jobs-heir-of-many-overran-its-heap.md).

**How it shows.** Six nodes with `--heap 16MiB` hold 600 jobs. After a second crash 621 copies were still lacking `10 T` later, though one member's heap was nearly empty. A third crash then lost 109 of 5,000 objects. That happened in one run of three, and not with 256 MiB.

**Cause.** By reading: a node saves nothing more once three quarters of its heap are in use. An heir whose shares fill that takes no records and orders no repair, and no other node takes its shares.

**What was tried.** The earlier fix lets an heir's shares take turns, which mends the first crash. There was no time for more. Shares would have to go to an heir that has heap for them.

**Test.** `test_crashes_ten_timeouts_apart_lose_nothing_of_many_jobs_in_small_heaps`, expected to fail, in `make soak`. It makes up to six tries.
