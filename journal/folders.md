# The folders of `src` follow the design, and the lint orders them

2027-01-10. **Stands.**

## The problem
`src/transfer` had 16,000 lines and five subjects. Replication lay in four folders, and datasets in five. The lint ordered only the top level, and a review counted 12 of 38 dependencies inside `src/transfer` that pointed upward, and 14 of 38 inside `src/core`.

## The decision
One mechanical commit, 92dbf09d, moved the files. Each subfolder that decides anything is now a layer of `tools/check_shape.py`. The 36 upward includes of that day are listed in `tools/upward_includes.txt`, and the lint fails for one that is no longer needed.

| Option | Why not |
|---|---|
| Remove the upward includes first | `Arrivals` calls replication, and `Worker` holds its requests. Each needs an interface, and all other work would have waited |
| A library for each folder | Those includes are cycles between the libraries. All that a node decides is now one library, `plasmid_core` |

## A wrong guess
That a precompiled header of our own classes would shorten the build, of which 30 CPU-minutes follow from an edit of a central header. With `core.h` precompiled, GCC took 22 s for a unit of `src/jobs` at `-O1`, against 28, and the header took 20 s itself.
Clang took 18 s against 24. These are single runs on busy cores. The gain was not worth a second configuration.
