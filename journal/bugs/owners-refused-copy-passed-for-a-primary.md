# A last copy stayed evictable if its node had refused to keep it earlier

Status: fixed.

**How it showed.** An independent tester of the store found it. An object had two primaries, and a cached copy on a node that was drained, or over its owner's quota. No other node could take a copy. The two holders died one after the other, and ordinary reads then evicted the last copy (6c).

**Cause.** After the first death the owner asked that node to keep its copy, and so recorded it as a spare, which may be a primary. The refusal left it so. After the second death that spare passed for a live primary, and no promotion was sent. Only a promotion makes a node retain a copy that it refuses.

**Fix.** A location records whether its holder has itself said that it has a primary, by a confirmation or in a drain. Only such a one holds back the promotion of last copies.

**Test.** `Refusals.ACopyThatWasRefusedWhileAPrimaryLivedIsPromotedOnceItIsTheLast`. The tester's program passes.

**Cost.** One bit of a location. While no node takes a last copy, its holders are asked again at each retry.

**Wrong guesses.** That a refusal could set the role back to cached. A draining node refuses whether or not it has a primary, and a refusal can be lost.
