# Small objects: tables, packets and waits

Commands are in [the document](../docs/small-objects.md). "Small `crumbs`" is `plasmid bench job --profile crumbs --nodes 400
--scale 0.667` on 14 cores of a busy machine, where the same code took from 6.9 to 8.6 s. Figures are single runs.

## Tables
With 8 million objects on three nodes, one call paused for 617 ms while the owner's hash table doubled, and an object took
275 bytes. Worse, the owner's end stopped the nodes for **12 s**: they freed its copies in hash order, which makes a hole
of nearly every one.

`NumberMap` keeps a small table for each run of 26,000 numbers, and an ended owner's copies go in order, 8,192 at a step.
The longest call fell to 28 ms, and a bystander's wait at the owner's end to 27 ms. An orphan's copies still go at once.
A later run with 16 million, on a busier machine, had one call of 141 ms. Its cause is not known.

Copies, fetches and grants come from a `Pool`. Its first version found a slab by masking an address, and took 240 bytes an
object in the nodes, against 162 before: glibc leaves a gap beside every aligned block. It keeps a pointer now. Preloading
mimalloc (7.75 s on small `crumbs`) or giving glibc huge pages (7.74 s), against 8.44 s, was within the noise.

## Popular objects
A swamped holder refers a reader to the last node that acknowledged the object, and serves every 32nd itself. Its share fell
from 100% to 5%, and no reader sent over 1.4%. The price is connections: on 14 cores at 10 Gbit/s the run took 4.2 s instead
of 1.8 s. On 32 it took 1.5 s, where the holder's link alone would need 1.6 s.

## A small get beside the main job
It queued behind its node's gather, behind that peer's other grants, and for the sender's window. Express grants pass all
three, and took the 99th percentile from 38 ms to 15 ms (`--nodes 12 --scale 0.5`; other changes came between the two runs).
Much of the rest is the link's queue, which the windows keep 3 ms long on purpose.

| Slack in a window, full size | p50 | p99 | Small job, over alone | `rack`, over its limit |
|---|---|---|---|---|
| 3 ms, kept | 4.6 ms | 11.4 ms | 3.0 | 1.10 |
| 0.5 ms | 2.1 ms | 6.5 ms | 2.7 | 1.19 |

The shorter one costs every job 8% and still misses 5 ms. [Later](short-waits.md) most of the wait turned out to be elsewhere.

## `crumbs` is packets, and stays at 8 s
Small `crumbs` sent 2.3 million packets with data, and as many bare TCP acknowledgements. Three in four belonged to gathers,
at about 1.4 objects an exchange. Tasks gather whatever refs have come, so cheaper gathers seem only to become more of them.

| Tried | With | Without |
|---|---|---|
| Acks of small reads wait for the next message (56d4263, removed in ad34daa) | 8.25, 8.82 s | 7.84, 8.58 s |
| the same, `swarm --nodes 440` warm | 1.59, 1.47 | 1.41, 1.51 |
| Senders' windows of 8 MB; then receivers' too | 7.08; 6.71 s | 7.15 s |
| Resting for up to 100 ms, full size | 9.64 s | 7.90, 8.59 s |

The waiting Acks did ride on other messages, 400,000 of them, and the number of packets did not fall. That was the wrong
guess: that a third fewer packets in an exchange would be a third fewer in the job.

## One driver's scatter
The worker and its node took turns. Asking for the next batch's room while writing this one gave 245,000 objects a second
for 205,000. Batches of 1 MiB gave 241,000 and of 512 KiB 264,000; they stay at 4 MiB, since smaller ones did not help small
`crumbs`. Asking for all batches at once gave 4% more than asking for one, and can deadlock.

The driver's node is the limit. On the busy machine 57% of its time was `sendmsg`, over half of that delivery on loopback
and waking the 100 receivers, twice each a call. It would take pushes without an offer's round trip, or several threads.

## Incast: receivers that rested
`plasmid bench incast --inflight 16MiB --cases pull-out` took 5.4 s, and later 8 to 9 s, where the other cases took 2. Each
of 300 receivers waited long for its turn, took that for a slow link and rested, so the sender's 2 MiB window stood idle
for its Acks. With rests off it took 1.6 and 1.8 s on the busy machine, for 2.2 and 2.5 s. A sender of over 250 MB/s now says
so in its pieces, and its receivers do not rest: 2.2 and 2.5 s, in turn with 4.0 and 3.2 s without that.
