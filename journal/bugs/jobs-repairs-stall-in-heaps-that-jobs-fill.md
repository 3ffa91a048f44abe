# Repairs stalled where jobs filled the heaps

Status: fixed.

**Who found it.** An independent tester (a model), who tried to break [the fix for heirs of many jobs](jobs-heir-of-many-overran-its-heap.md).

**How it shows.** Six nodes with `--heap 16MiB` hold 600 jobs. After a second crash 621 copies were still lacking `10 T` later, though one member's heap was nearly empty. A third crash then lost 109 of 5,000 objects. That happened in one run of three, and not with 256 MiB.

**Cause.** The first guess, that only heirs stalled, was wrong: founders did too. There were five causes.
- A steward took 13 KB, and 0.3 KB more for each member, since each had its own ring and an entry for every member. On 1,000 nodes that would have been 300 KB.
- A full node did not decline a copy for lack of heap. The offer waited there for `--full-timeout`, though another node had room.
- Each node that did decline stayed in the object's record. After three of those the record had to grow, the heap refused, and the repair gave up before it came to the node with room.
- One crash began repairs in every share at once, and nobody asked the heap for their tasks and placements. That took nodes with `--heap 12MiB` to 12.5 MiB.
- An heir's roll calls cost every member about 1 KB for each share of the dead node, even where it had no copy. That came out of the room that was left.

**Fix.**
- Stewards share one ring, and have entries only for the members that they deal with. Their empty queues and tables take nothing.
- A node declines at once for lack of heap, and is then left out of the record.
- A steward needs a [permit](../../src/jobs/permits.h) to repair. Two are given however full the heap is, and an heir's window then shrinks to 128 records, which it keeps without asking.
- New objects and jobs leave 2 KiB for each steward and a further sixteenth of a small heap, which only repairs and drains can take.
- A node that is short of heap answers a roll call for an unknown share without remembering it.

| Heap for each share, with one object | Before | After |
|---|--:|--:|
| Its founder, among 6 nodes | 13.8 KB | 7.5 KB |
| Its founder, among 40 | 23.3 KB | 7.5 KB |
| Its heir, among 6 | 13.5 KB | 7.7 KB |
| Its heir, among 40 | 26.4 KB | 18.3 KB |

In the next table, five nodes with heaps of 16 MiB put two objects each into new jobs until they were refused. A sixth had 128 MiB. Two were killed 24 s apart at most, and then a third, with `T` of 2 s. Each row is one run, and adds to the row before.

| Change | Jobs | Copies lacking after the first crash, and the second | Objects lost |
|---|--:|---|--:|
| Smaller stewards, declines, and a sixteenth kept for repairs | 1,394 | 4,568 and 9,576 | 3,325 |
| Decliners left out of records, short windows, unknown shares forgotten, new shares refused sooner | 1,307 | 520 and 3,650 | 525 |
| Permits, and 2 KiB kept for each steward | 1,028 | None after 3.7 s, and none after 4.3 s | 0 |

The first row shows that to make shares cheaper only moves the stall to a larger number of jobs. Spreading a dead node's shares over several heirs had made it worse in an independent tester's probe, and was not built.

An independent tester (a model) then filled every heap, so that no repair could end. Nothing was lost, but `refs` raised for as long as that lasted, since its share waited behind a thousand hopeless turns. A share that a list asks about now goes first (`HeirsOfMany.ListAnyOfThemPromptlyThoughNoRepairEverEnds`).

A permit first asked for 512 bytes an object, which was too little: with shares of 600 objects, one run in five under load took a heap of 12 MiB to 12.7. With 1,536 bytes the highest of 23 runs was 10.9 MiB. An heir now also gives half as many turns at once.

**What was not done.** A founder's idle steward could be dropped, and rebuilt by a roll call. That would save its last 7 KB, but cost a message to every member for each share at each change of the view. An heir's roll still has an entry for each member.

**Test.** `test_repairs_finish_though_jobs_have_filled_all_heaps_but_two`, `test_an_idle_share_takes_little_heap_however_many_members_there_are` and `Offered.ARepairMayTakeHeapThatAPutMayNotAndNeitherWaitsForIt`. The tester's own case is `test_crashes_ten_timeouts_apart_lose_nothing_of_many_jobs_in_small_heaps`, in `make soak`.

**Cost.** A heap holds a quarter fewer small jobs than it could without the reserve. In a full heap, a repair that waits for room keeps one of the two permits meanwhile.
