# With its owner's quota used up, a last copy stayed evictable and was lost

Status: fixed.

**How it showed.** An independent tester of the nodes found it. An object's home was killed while another node had it cached. The owner had used its `--quota` on every node. Ordinary reads then evicted the copy.

**Cause.** The node refused the promotion for the quota, and left the copy as cache. Only a draining node retained a copy that it refused.

**Fix.** A node retains any copy whose promotion it refuses for lack of room or quota. It lets go as it does of a demoted primary, once the owner says that the object is saved elsewhere.

**Test.** `test_a_last_copy_beyond_the_quota_is_retained_until_it_is_saved_elsewhere`.

**Cost.** Retained copies take room beyond the quota. Their node asks the owner about them every `T/5` meanwhile.

**Review.** Another tester tried six variants, and no last copy was lost.
