# A dataset can keep two primaries after its writer's death

Status: fixed.

**Who found it.** A cluster test, which failed in three runs of the whole suite. It had passed whenever it looked between the two promotions, and that had hidden the bug.

**How it shows.** A dataset with one copy is put and read elsewhere, its node is killed at once, and a third node reads it. Both cached copies become primaries, and stay so. That happened in 58 of 60 runs, and lasted the `10 T` for which 8 more were watched. Nothing is lost, but one node cannot evict its copy.

**Cause.** A holder that cannot reach the steward acts for it until the view agrees on an heir. Both readers did so, and each promoted its own copy. A node that only acts for a steward holds back its `Demote` to others,
but its directory took the hint for sent, and nothing repeated it once that node was the real heir. A trace of the stewards' messages showed this in one run.

**Wrong guess.** That it went with an open share or a doubt, since a kill `2.5 T` after the put left one primary. Neither plays a part.

**Fix.** A hint that is held back is repeated after `2 T`, like one that was sent.

**Test.** `test_one_of_the_promoted_copies_stays_once_the_primary_is_down`.
