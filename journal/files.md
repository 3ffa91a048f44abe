# Paths to objects, without root or a second copy

This no longer stands: [datasets](datasets.md) replaced it on 2027-01-05.

Aligners open an index by name, check its size, and map it. An object is a range of one large file, and no path leads to a range.

## Whose pages
| Option | |
|---|---|
| Copy it out to `/dev/shm` | A second copy that nothing counts, and one for each job. Not built. |
| FUSE | The page cache is the second copy. It also needs `/dev/fuse`, which was mode 0600 here, and a setuid helper. Not built. |
| Move it to a file when it is first opened | Needs no mark in the ref. But it copies, and cannot while anyone has a view. Not built. |
| A file of its own from the start | Chosen. |

The ref says that the object is a file. It gets an ordinary extent, and just before the bytes come, the node maps a new file
over those addresses and punches out the store's pages. Receiving, hashing, spilling and admission go by offset, so they did
not change. `sendfile` asks which file has the offset, and the list of checksums now starts on a page, so that the file ends
where the object does. Each copy has one more flag, in what was padding.

The file is a memfd. One in `/dev/shm` refused seals (`EPERM`), so a tool could have truncated it under the node. Its room is
not free until a thread has committed the store's pages again, since `/dev/shm` may have filled meanwhile. Files are made late,
and not with the reservation: a gather that does not fit undoes its reservations, and would wait for its own refills for ever.

Descriptors could have been a second resource, with its own eviction, spilling and waiting. Instead a file takes at least
1/16,384 of the store, and the rules for room cover it. That wastes room on small files, which an index does not have many of.

## What it costs
`plasmid bench broadcast --workers 1`, with and without `--file`; time over the wire limit, on 14 cores of a busy machine.

| | Plain | File |
|---|---|---|
| 48 MB to 60 nodes, 100 Mbit/s | 1.14 | 1.15 |
| 3 GB to 3 nodes, 10 Gbit/s, three runs | 1.15, 1.12, 1.06 | 1.22, 1.14, 1.17 |
| the same, with pages left to be faulted in | | 1.37 |
| the same, with 8 threads to commit them, not 3 | | 1.21 |
| 3 GB to 6 nodes, 10 Gbit/s | 1.12 | 1.45 |

Pages cannot be handed from one file to another, so they are freed and zeroed anew. For 3 GB, punching held the node up for
18 to 34 ms, and three threads then committed the file in 1.0 s, beside the transfer. With cores to spare that costs a few per
cent. Six nodes that do it on the same 14 cores are slower by 30%.

## Which path
Each was tried as an ordinary user.

| Option | |
|---|---|
| A hard link to an `O_TMPFILE` | A real name. It worked once: after the unlink, a second link gave `ENOENT`. Kept for good, it would hold the memory after `kill -9`. A memfd gave `EXDEV`. |
| A bind mount, in a user namespace | The kernel refused to bind a memfd. Many clusters forbid such namespaces anyway. |
| Symbolic links to `/proc/PID/fd/N` | Chosen. The directory holds no data. `realpath` gives `/memfd:plasmid (deleted)`, which cannot be opened. |

A shell that waits on a pipe removes the directory, however its maker ends. The runner could have become the command, which
passes on signals perfectly, but then the paths would go only some time after it had returned.

## Wrong guesses
- Descriptors first came over a socket that each worker was given with its welcome. A test of nodes that are short of
  descriptors failed: admitting a worker took two more. Now each `Open` brings its own socket.
- A default body for `send_file` let the resident owner's wrapper go without one. The simulator passed, since its workers never
  looked at the answer, and every real open failed. They look now.
