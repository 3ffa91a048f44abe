# Fragmentation

## The problem
After churn, a few long-lived primaries are spread over the store, and a large object finds its bytes free but no hole. Cache
could already be evicted out of the way. Primaries could not.

## The choice
| | Moving unpinned objects | Mapping scattered pages |
|---|---|---|
| Costs when all is well | nothing | an object is a list of ranges, in the allocator, grants, frames and drafts |
| Costs when it is needed | a survey, and a copy of what is in the way | an `mmap` a range in each reader, of 65,530 allowed; huge pages lost |
| Pinned objects in the way | block it | do not matter |
| Survivors smaller than a page | do not matter | each wastes the rest of its page |

This is a real choice, and **only moving was built**: there was no time for both. So the right-hand column is reasoning, not
measurement. Mapping would be the better answer if many long-lived views were scattered over a store.

An index of copies by offset would spare the survey, but every put and free would pay for it. So there is none.

## Figures
A store of 1 GiB was filled, nine objects in ten were freed, and one `create` asked for all the rest. Load average near 100.

| Survivors | Moved | The call took | Longest pause of the node |
|---|---|---|---|
| 100 of 1 MiB | 99 MiB | 37 ms | 17 ms |
| 100,000 of 1 KiB | 97 MiB | 227 ms | 227 ms |

## What is left
The pause grows with the number of unpinned objects: by extrapolation, two seconds for a million. One object is moved in one go,
however large. Nothing is moved past a pin, even where a hole beyond it would take it.
