# A job of one machine under `salloc` had no catalog

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `salloc --nodes=1 plasmid slurm` said that its node was ready, and every call that needs the catalog then raised.

**Cause.** The only node took a loopback address, and so the catalog did too, though that runs on the login node. And the launcher waited only for `ready`, which a node also logs when it finds no catalog.

**Fix.** A node stays on loopback only if `srun` runs on its machine. The launcher waits until every node has joined, and otherwise fails with the catalog's address.

**Test.** `test_a_job_of_one_machine_reaches_the_catalog_beside_salloc`.

**Cost.** None.
