# A put that cannot leave room to read back counts on a disk that others may fill

Status: fixed.

**How it showed.** It is what [the fix for small puts](store-filled-disk-stranded-a-large-object.md) leaves. A store of 64 MiB takes two puts of 40 MiB, and spills the first. If something else then fills the disk, a get of the first raises `StoreFull` on that node until the disk has room or the second is freed (M3). Primaries that were pinned during later puts can do the same. Nothing is lost, and other nodes can read it.

**Cause.** The second object must be spilled to read the first, and the file has not reserved its blocks.

**Fix.** A part. Such a put is now written to disk straight after its seal, so only a disk that fills before or during that write does harm. That is done only while the file has twice the store to spare: near its limit, the early write let 18 small puts succeed where 40 had. To refuse the second put would fail it on every healthy disk. The put could wait until it has been written itself, which makes every such put as slow as the disk and fails it after its seal. Or the file could reserve the blocks beforehand, which a copy-on-write file system does not honour. Neither was built.

**The rest of the fix.** A read that gets `StoreFull` asks its node for the object's blocks with `ReadSpilled`. If primaries that the disk cannot take are in the way, the node serves them as it would a peer, and the worker checks them in memory of its own.

**Test.** `test_a_spilled_object_can_be_read_if_the_disk_fills_before_a_large_put`, `test_every_kind_of_read_gets_a_stranded_object`. The simulator does not send `ReadSpilled`.

**Cost.** Such a read first waits for `--full-timeout`, and takes the object's size in its worker. `adopt` still raises `StoreFull`. A large put is written even if it is freed soon.
