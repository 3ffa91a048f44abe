# Huge pages for the store

`/dev/shm` is usually set never to give huge pages, and `MADV_HUGEPAGE` is then ignored. `MADV_COLLAPSE` works anyway, without root, and the
store has used it from the start on the word of one probe. In 8370bb7, `PLASMID_RACE=smallpages` leaves it out; c213a06 removes the switch.
`hugetlbfs` was not tried, since its pages must be set aside for the whole machine.

The machine and the commands are those of [congestion control](congestion-control.md).

| Pages | `pair`, Gbit/s | its CPU s/GB | `rack` | Its whole run, with start and check | `wide --scale 0.5` |
|---|---|---|---|---|---|
| 2 MiB | 27.4 (reno) | 0.47 | 1.23, 52; 1.16, 49 | 10 s | 1.16, 94; 1.16, 89 |
| 4 KiB | 25.7 (cubic) | 0.53 | 1.23, 51 | 14 s | 1.22, 93 |

We expected more. On the clock the two are hard to tell apart: the node maps every page at its start either way, and its cost is in packets.
The whole run is shorter, so there is a gain in committing the store or in a worker's first reading, which are off the clock. Huge pages stay.
