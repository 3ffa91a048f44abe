# Dask workers that spilled at the same moment took far more than half of the store

Status: fixed.

**How it showed.** An independent tester of the clients had four workers of one node spill 100 MiB each at once. They kept 300 to 400 MiB of a store of 512 (D3).

**Cause.** Each looked for room and then put, and all saw the same empty store.

**Fix.** A worker looks again after its put. If the store is then over half full, it frees the object and spills to Dask's directory.

**Test.** `test_a_spill_that_another_has_overtaken_goes_to_disk`.

**Cost.** One more round trip to the node for each spill. Workers that collide may all go to disk, and have the room for as long as their puts take.
