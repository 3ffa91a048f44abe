# A dataset can keep two primaries after its writer's death

Status: open.

**Who found it.** A cluster test, which failed in three runs of the whole suite. It had passed whenever it looked between the two promotions, and that had hidden the bug.

**How it shows.** A dataset with one copy is put and read elsewhere, its node is killed at once, and a third node reads it. Both cached copies become primaries, and stay so. That happened in 58 of 60 runs, and lasted the `10 T` for which 8 more were watched. Nothing is lost, but one node cannot evict its copy.

**Cause.** Not traced. If the node is killed `2.5 T` after the put, when its share has closed, one primary is left (4 of 4 runs). So it goes with a share that is open or has a doubt.

**Test.** `test_one_of_the_promoted_copies_stays_once_the_primary_is_down`, whose case with no wait is expected to fail.
