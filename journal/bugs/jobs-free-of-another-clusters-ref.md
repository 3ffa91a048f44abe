# A free of another cluster's ref returns, and frees nothing

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** `free` is given the ref of a job's object in another cluster, and raises no error. The object lives on there, and a get on the node that freed it says `ObjectFreed`.

**Cause.** A ref does not name its cluster. The catalog forgets a share that is wholly freed, and a second free must succeed, so it accepts the free of any share that it does not know.

**What was tried.** A get now calls an unknown share freed only if its id is one of this cluster's. `free` does not yet make that test.

**Test.** `test_a_free_of_another_clusters_ref_raises`, expected to fail.
