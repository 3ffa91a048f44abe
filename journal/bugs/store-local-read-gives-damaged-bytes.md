# A read of a damaged local copy gave the wrong bytes and no error
Status: fixed.
Reproducer: `store_local_read_gives_damaged_bytes`

**How it showed.** One bit that changed in a node's memory reached that node's own workers, in a get or in a dataset's file.

**Cause.** Only `get` and `get_many` could check a local copy, and only with `verify=True`.

**Fix.** Gets, streams, values, `adopt` and their `aio` forms all go through `Getter`, which hashes each pinned copy and asks for a damaged one again. It hashes in steps of
8 MiB, between which an event loop gets its thread back, and it takes the pages of a large object out of the worker's resident memory again. The node hashes a dataset for each open, and compares its small
files with the image. Opens that come together share a check. The checkers of the simulator, the fault test and the promise check now excuse only a bit that flips after the read began.

**Test.** `tests/cluster/failures/test_local_damage.py`.

**Cost.** Speed: each read hashes all its bytes, also those that have just arrived, and a get sends two more messages to its node. A local get is no longer of constant time. `verify=False` has the old
cost. Protocol: `OpenDataset` has a new field.

**Review.** An independent review flipped bits at the edges of blocks and steps, and read through gets, writable values, `aio` values, adopted objects with a view held, and streams that were resumed after each timeout. None gave wrong bytes. By reading, Dask, ProxyStore, the commands and C++ use the same checked calls.
