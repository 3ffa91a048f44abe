# A free of another cluster's ref returns, and frees nothing

Status: fixed.

**Who found it.** An independent tester (a model).

**How it shows.** `free` is given the ref of a job's object in another cluster, and raises no error. The object lives on there, and a get on the node that freed it says `ObjectFreed`.

**Cause.** A ref does not name its cluster. The catalog forgets a share that is wholly freed, and a second free must succeed, so it accepts the free of any share that it does not know.

**Fix.** A share's id is a counter that starts at a hash of its founder's incarnation, and the catalog remembers the incarnations. It answers a batch of frees with the shares that none of them has numbered, and those calls raise `InvalidArgument`.
The shares of datasets had random ids, and now come from the same counter. The mixing of a name still keeps a mistyped digit from naming another dataset, and its free now raises too.

`end_job` of another cluster's job returned in the same way. A job's id comes from that counter too, so it now raises.

**What it costs.** The catalog remembers 16,384 former incarnations. A second free of an object whose founder is older than all of those, and whose share is wholly freed, raises. The message claims no more than is known.

**Considered.** A tag of the cluster in each share's id. Sixteen bits of it would leave too few to keep 10,000 incarnations' ranges apart.

**Tests.** `test_a_free_of_another_clusters_ref_raises`, `test_a_second_free_succeeds_after_the_catalog_has_forgotten_the_share`, `test_only_a_job_of_this_cluster_can_be_ended`.
