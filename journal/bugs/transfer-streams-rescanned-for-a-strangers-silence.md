# While any node was silent, every open stream went through its whole list at each tick

Status: fixed.

**How it showed.** With 19 streams of 200,000 local objects open and an unrelated node frozen, rounds of the loop took about 0.2 s. Another stream's errors came after 1.27 timeouts of 2 s.

**Cause.** A stream watches every suspect node, in case it is a second holder. It then took that node's silence as a reason to look for objects whose home or owner is in trouble.

**Fix.** `Watchlist` keeps the suspects apart from the homes.

**Test.** `LateErrors.ASilentNodeThatNoObjectNamesIsNoTrouble`.

**Cost.** None.
