# Cache that was read once is evicted before cache that is read often

2027-01-08. **Stands.**

## The problem
Cache was evicted least recently used first. Tasks read their arguments once and an index again and again, so whenever a store's worth of arguments
passed between two uses of the index, the node fetched it again. In `plasmid bench memory --cases eviction` it crossed the link nine times.

## The options
A model of one store replayed each rule. The figures are bytes fetched, over those of LRU, for objects of 1 to 200 KB that add up to ten times the store,
read by Zipf's law with exponent 1. In *shifting* traffic each quarter of the run has new favourites. A *ghost* remembers an eviction, so that the next fetch counts as a second read.

| Rule | Steady | Shifting |
|---|--:|--:|
| Two lists: read once, and read again | 0.82 | 1.37 |
| Ghosts last until a quarter of the store has been evicted | 0.79 | 1.02 |
| **Ghosts last for one store's worth** | 0.81 | 0.93 |
| Ghosts last for four | 0.87 | 0.93 |
| Ghosts last for ever | 0.94 | 0.96 |
| Three lists, and ghosts for one store's worth | 0.78 | 1.33 |

With favourites that change sooner, as in the benchmark, the chosen rule gives 0.89 steady and 1.13 shifting. A ghost's return could also shrink the second list, as in ARC.
That gave 0.93 and 1.05, or 0.96 and 1.03 with a larger step. It gains as much as it loses, so it was not built.

## The decision
Two lists, with ghosts. The ghost of an object of over 1/64 of the store lasts 32 times as long, so an index that was evicted before its second read crosses the link twice, and no more.
A copy that was pushed and not yet read joins the second list. Otherwise pushes into a store of old favourites would evict each other.

On real nodes with stores of 64 MiB, one run each. The figures are counts of bytes, and do not depend on timing.

| Traffic | LRU | Two lists |
|---|--:|--:|
| Crossings of an index of a quarter of the store, among arguments of eight times the store | 9 | 1 |
| Share of the bytes read that were fetched: Zipf 0.8 | 53.8% | 47.5% |
| Zipf 1.1 | 21.0% | 18.4% |
| Zipf 1.1, shifting | 21.8% | 24.2% |

**It costs** 11% more bytes when the favourites change that often, since most new ones are fetched twice. The ghosts take up to 1 MiB of heap.
Cache still goes before any primary is spilled, so puts into a store that is full of primaries evict an unpinned index.

## Wrong guesses
- **That two lists would do without ghosts.** Old favourites then never leave, and shifting traffic fetched 1.2 to 1.6 times as much as under LRU.
- **That a longer memory is better.** With lasting ghosts the whole tail counts as read twice, and the gain goes.
