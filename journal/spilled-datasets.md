# A dataset with several copies is spilled as a last resort

## The problem
Every put of a dataset now has two copies by default. Datasets were never spilled, so a node could [raise `StoreFull` beside an empty disk](bugs/datasets-second-copy-could-not-spill.md), for a copy that nobody had asked for.

## The options
Only the last was built.

| Option | Why not |
|---|---|
| One copy by default again | One crash loses an output that has no master copy |
| A first copy evicts a default second one | A put that has returned would silently lose its protection |
| The store treats an unused image as an idle primary | An image's room comes back only after its files are removed, which is a job of another thread and can fail. Eviction and compaction would both have to learn that |
| The spilled copy stays on disk for good, and later images are only its cache | Peers would be served from the disk though the bytes are in memory, and a disk that fails would lose a copy that memory still has |
| **The image is written by the `Spiller`, and is then evictable.** At its eviction a plain copy on disk takes its place in the store's table. An open reads that into a new image, which takes the place back | |

## The rules
- Cache and idle objects go first, since to come back an image must have its files made again.
- A dataset with `copies=1` stays in memory, as before. Its puts and drains therefore behave exactly as they did.
- A spilled dataset's whole room counts toward what puts leave for reading back. With many small files that is far more than its bytes.
- A spillable image may take the room for reading back while the disk could take all such images. It is then written at once.
- Stewards, handovers and peers see an ordinary spilled object. An unreadable one is fetched anew, and comes back if that fails. At first `ls` left it out meanwhile.

## What the simulator showed
It had [made no put of a dataset at all](bugs/check-simulator-made-no-dataset-puts.md), which showed when 1,000 seeds spilled none. With puts, a seed of `dataset-spills` spills about twenty times.

| Found | |
|---|---|
| An open that joined the fetch of an unreadable copy never tried the disk | In the new code. We had thought it enough that later opens do |
| [An heir never heard of such a copy](bugs/jobs-heir-missed-a-copy-fetched-anew.md) | Older, and of objects too |
| [Two ways in which a hopeless wait never ended](bugs/store-hopeless-waits-saw-false-progress.md) | Older |
| [A killed worker's put on a draining node stayed](bugs/jobs-put-on-a-draining-node-outlived-its-worker.md) | Older |
| [A range that waited for room missed a free](bugs/store-range-missed-a-free-while-waiting.md) | Older |

Of 14,000 seeds at ff6b7033, four failed for that range, and four are left:

| Seed | What the simulator says |
|---|---|
| 24000000549, 24000012220 | A worker's object is dropped as damaged without cause. In one like seed a bit had flipped, and the check had probably lost track of that when the copy was fetched anew |
| 24000002000 | A get raises `StoreFull` for some of its objects, in a store that open datasets fill. Not traced |
| 24000010997 | A dataset's free raises `NodeUnreachable` without cause. Not traced |

An earlier sweep of 20,000 seeds also had two opens that raised `ObjectLost` without cause. In 12,000 of `datasets`, a repair's copy once outlived a free beside a cut and a crash. None of those was traced.
