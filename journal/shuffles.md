# A shuffle is a child job, whose packs wait where they will be read

January 2027. It stands.

## The problem
Every ref travelled through the driver. A shuffle of 500 by 500 pieces took 18 to 24 s and 622 MB with `Driver`, where passing the bytes themselves took 2 to 3 s. A retried producer left its pieces twice, and nothing said which piece was which.

## Whose are the packs?
`free_shuffle` must free what dead attempts have left, a straggler must not commit into a later shuffle of the name, and the catalog's work must grow with producers plus readers.

| Option | Why, or why not |
|---|---|
| A key for each pack, written under a guard that names the shuffle's generation | The catalog gets a record for each producer and reading node. An attempt that dies between a put and its key still leaks |
| A key for each batch, which owns a range of numbers | Few records, but the same leak, and a new kind of record |
| A mark on shares, and a free of all shares with that mark | A second way for shares to end, which every holder must hear of |
| **A child job,** which the catalog finds by its parent and label | Its id is the generation. Its end already frees everything, removes its keys, wakes its waiters and refuses late puts. It took about 90 lines |

A child has its parent's copies, quota and time of last use, and its counts are added to the parent's. Its objects are not in the parent's `refs`, so a lost pack does not spoil that list. It is a tenant of its own when stores are short of room.

## The layout
Each of two layouts had won a probe. On four nodes, with pieces of 1 KB, packs for each reading node were read in 0.14 to 0.28 s, and ranges in 3.8 to 4.3 s, since they moved whole blocks. On 48 and 96 nodes, with about 25 pieces for each pair, ranges took 0.11 and 0.36 of the time of an object for each piece, and placed packs 0.14 and 0.56.
Both were then built on one format, after [ranges](ranges.md) had become exact, and run in turn on 32 idle cores with `plasmid bench job --shuffle only`: encrypted, with two copies.

| Layout | `dense` warm; its limit is 0.96 s | CPU seconds | Reading, after the last commit | `crumbs` on 300 nodes |
|---|--:|--:|--:|--:|
| A pack for each producer, read by ranges from its second holder (5f07d87f) | 1.51, 1.48, 1.51 s | 18 to 19 | 0.33 to 0.36 s | Did not end in 80 s |
| **A pack for each producer and reading node, placed there** (49d07108) | 1.21, 1.21, 1.20 s | 13 to 13.5 | 0.04 to 0.05 s | 1.27, 1.30, 1.24 s |

Readers wait for every producer, so a layout that moves bytes after the commit adds that time to the end. The first layout's failure on `crumbs` was not traced. Its stores are sized for the main job, and probably could not take packs of 60 MB, so it says little.

**The producer's staged copy is the second copy.** A job's home forwards each object to a partner, and for a shuffle it asks the producer's node first. That has the bytes, so they cross the network once. A pack is then lost only if both its producer's node and its reader's are.
So a wave costs only producers that were on dead nodes, where the death of a home and its partner would cost a pack of nearly every producer. A crowded producer, or one in the home's rack, is passed over as any partner is. Both runs above had this, and its gain by itself was not timed.

**What it costs.** With one copy, a dead node has a pack of every producer, and all must run again; the other layout would lose only that node's own. There is an object for each producer and node. A partition that is read elsewhere takes two exchanges for each producer: 500 by 500 pieces of 1 KB took 3.4 CPU seconds of the nodes at home, and 14 elsewhere, on a busy machine.

**Skew.** A producer places at most a quarter of a store, divided by the producers, on one node, or else one and a half times its mean. The rest goes to the emptiest of eight, so a partition may exceed its node's store without a wait for room. Packs that a node refuses go to others.

## The commit
A producer saves its packs, and then names a manifest with the key `p/PRODUCER`. The first attempt wins. The key's tag is a digest of the pieces, which depends on their order within each partition and on nothing else.

- An attempt first looks for the key. If it exists, the attempt saves only what the winner has lost.
- Before it names its manifest, an attempt reads a byte of each pack. A node may have failed since it took one.
- **An equal digest reads the winner's packs whole,** since a probe would miss damage, and changes nothing if they are sound. Otherwise a new manifest has its own packs in the groups that have a loss, and the winner's in the others. A reader that meets a freed pack finds the pieces anew, and skips as many as it has given.
- At first an equal digest always replaced the manifest, which saved that read. [That lost data](bugs/shuffles-duplicate-replaced-the-winner.md).
- **Another digest** reads a byte of each of the winner's packs, to choose between `False` and `KeyExists`.

## The index
If each reader listed the keys, the catalog would send producers times readers refs. So whoever commits last lists them once, and saves the list as an object. A reader asks the catalog one question, or three if it has to wait.
If the last producer dies first, readers lose patience in rounds of doubling size, by their partitions' numbers, and one of them saves the index.

An index with each reader's row would save readers a step, but one worker would have to read all the manifests: 2 GB for 32,000 producers and 1,000 nodes. So each reader takes its own row from each manifest, as a range. Small manifests are fetched whole, and the node's other readers then find them cached.

## Checks
A local range is checked by hashing the blocks around it, which is 60 KiB for an entry of 32 bytes. The writer hashes each piece for the digest anyway. So entries and pieces carry checksums of their own, and at first a reader hashed only its own bytes. But another pack's bytes pass those checks, so a reader now [pays for the store's too](ranges.md#tying-a-slice-to-its-ref).

## Against the main job, and against others
With the defaults on 32 idle cores, `dense` warm took 1.17 to 1.22 s in six runs, which is 1.22 to 1.27 times its wire limit. In one run at 03e69e60, `crumbs` took 3.31 s and 103 CPU seconds as a shuffle, and 13.04 s and 411 as the main job.

`plasmid bench shuffle` ran three times on 32 idle cores: 4 GB in 80 blocks, on 10 nodes at 10 Gbit/s. The peers sent clear text with one copy, and Plasmid encrypted and kept two.

| Seconds | With a take for each partition |
|---|--:|
| Plasmid, its workers told their tasks through pipes | 1.89, 1.32, 1.49 |
| Plasmid as Dask's tasks, from and to pandas frames | 2.95, 2.00, 1.70 |
| Dask's P2P | 3.18, 3.29, 3.27 |
| Ray Data's default hash shuffle | 5.03, 5.36, 5.27 |

The aim was twice the better peer. The first row has 2.2 times Dask's median, but no scheduler. **Like for like it was 1.6 times.** The links alone need under 0.5 s, and most of a producer's time was not in the store at all.
`plasmid.arrow.partition` took each partition's rows by itself, which reads every cache line of a column up to eight times: 177 to 212 ms of CPU time for a block of 50 MB, against 64 to 76 for one take. It now takes 64 MiB of rows at once, and the whole call went from 251 to 523 ms down to 111 to 389, on a busy machine, where the first call of each four was the slowest.

The peers win in what they do for their user: they schedule the tasks and rerun them, where a program on Plasmid must catch `ObjectLost` itself. Ray's older `HASH_SHUFFLE` was slower than its default on three nodes, and with one CPU for each node it never finished.

Then 2 of 20 nodes fell silent once half of 80 producers had written (`--systems plasmid-killed`, 100 MB, on three busy cores). Every row was right in three runs. The dead nodes' 4 unfinished producers ran elsewhere, and 4, 3 and 4 of their finished ones ran again. No survivor's did.
That took 13.5 to 13.9 s, since a loss is reported only after the `--timeout`. The peers were not run with this fault.

## A wrong guess
On `dense` the last commit comes 0.2 s after the wire limit, and we blamed a link that stands idle while every producer hashes all its pieces. So 03e69e60 saved a sixteenth of a large batch first.
The median producer ended sooner, at 0.78 to 0.88 s against 0.96 to 1.04, but the last did not: the shuffle took 1.27, 1.18 and 1.18 s, against 1.22, 1.17 and 1.19. It was removed. The tail is the place to look.
