# Paged objects waste the ends of pages, so the last percent of a store can give `StoreFull`

Status: open.

**How it showed.** An independent check put and freed objects at random in a store of 64 MiB, with nothing pinned. On 6 of 6 seeds a call raised `StoreFull` with 0.2 to 1.7 MB to spare, against promise 9c. Nothing is lost.
It is a regression from [paging](../fragmentation.md): 095eb1ec gave none in 5,000 steps.

**Cause.** A paged object never moves, and nor does one of over 8 MiB. The compactor leaves one hole before each of their extents, and only that hole's whole pages can be part of a larger object. Objects that fit the rest can still use it.

**What was tried.** Compacting before paging, whenever no cache is left and nothing is pinned, lowered the shortfalls to between 0.08 and 1.0 MB. All six seeds still failed, so it was not kept.

In 692015c5 the compactor lets small objects pass the extents of unpinned paged ones, and then slides those together by whole pages. It ran on the `Store` alone, with real mappings, and sampled every object's bytes.
Six seeds churned a store of 64 MiB, and each asked eight times for all but 16 KiB of the free room:

| | Refused, of 48 | Most room left unusable | Moved |
|---|--:|--:|--:|
| As it is | 46 | 238 KiB | 469 MiB |
| Sliding extents | 14 | 40 KiB | 1,879 MiB |

The test's own sequence then fits. But all six seeds still fail, four times the bytes move, a step is no longer bounded, and a node would have to stop if the kernel refused the new mapping. So it was not kept.
To keep 9c exactly, objects of any size would have to move, or their footprints be whole pages.

**Test.** `test_all_that_a_paged_object_leaves_can_go_to_one_object`, expected to fail.

**Cost.** The room comes back when the paged objects are freed, evicted or spilled. The room that puts leave to read spilled objects back allows for it.
