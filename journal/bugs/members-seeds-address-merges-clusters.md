# A departed seed's address merges two clusters that share a secret

Status: open.

**Who found it.** An independent tester (a model).

**How it shows.** A cluster's seed leaves, and its address goes to a member of another cluster with the same secret. The two clusters merge. Objects then get all their copies on the other cluster's nodes, and are lost when that is discarded. The first dial of an address in `--peers` can do the same.

**Cause.** A node accepts any cluster at an address that it was configured with, since that is how it joins.

**What was tried.** bdb08c49 closed this for the addresses of other members. No fix was built for seeds. A secret for each cluster avoids it.

**Test.** `test_a_departed_seeds_address_does_not_merge_two_clusters`, expected to fail.
