# Two stewards promoted and demoted one copy without end

Status: fixed.

**Who found it.** The simulator, at seed 17000006140 of 75cb22ab.

**How it showed.** Under a lasting cut, a share had two stewards. One reached two primaries, so to it a third was surplus. The other reached only that third copy, and quotas kept it from making more. The holder was promoted and demoted every 2 ms, and each turn set off a dozen offers. No copy was at risk.

**Cause.** Each steward acts at once on a holder's report, and neither knows of the other.

**Fix.** Only the holder hears both. For `T` after a steward has made one of a share's cached copies a primary, the holder ignores any other steward's `Demote` for that share. A surplus is harmless, and a steward repeats its hint after `2 T`, so the copy changes roles at most that often. A draining holder obeys at once.

To ignore every `Demote` while a share has two stewards was rejected by reasoning. A holder learns that a steward has resigned only when it next reports, so each ordinary return of a founder would have left its surplus for `2 T` more.

**Test.** `Promotion.ByOneStewardIsNotUndoneAtOnceByAnother`. With only this change on 75cb22ab, the seed ends after 151,387 events, where it was stopped after 6 million.

**Cost.** 16 bytes for each share. A founder that returns within `T` of an heir's promotion relieves the stand-ins on that node `2 T` late.
