# When hundreds of gathers on one event loop fail together, the last hears of it late

Status: open.

**How it showed.** With their owner frozen and a timeout of 4 s, the first of 300 gathers of 4,000 objects failed after 3.7 s. The last failed 2.2 s later, which is 1.2 to 1.3 timeouts after it began.

**Cause.** No object may fail before 0.9 of the timeout, and each of the 1.2 million then takes time: in the node, which judges every waiter of every object and writes the replies, and in the loop's one thread, which made a message and an exception for each.

**Fix.** In part. Making an exception no longer imports its module, and the exceptions in `results` are now made only when the caller first looks at it. With 300 gathers on a busy machine, the loop's thread works for 0.7 s instead of 1.8 s, and the last error comes after 1.35 timeouts instead of 1.6. A profile now has 70% of the work in the node, most of that in `Fetcher::judge`. Turning off the collector changed little. To be in time, the node would have to fail a whole gather at once, without visiting its objects.

A cheaper `Fetcher::judge` was then built, and not kept. Once one waiter's deadline had not come, it skipped the later waiters but the last. In two runs of 300 gathers, the node worked for 1.8 and 2.2 s instead of 2.5 and 2.9 s, and the last error came after `1.06 T` and `1.14 T` instead of `1.17 T` and `1.25 T`.
That is still late, and the skipped waiters no longer prompt their search's questions, on which every verdict rests.

**Test.** `test_many_gathers_that_fail_together_all_hear_in_time`, which is expected to fail. With 100 gathers it often passed on idle cores. With 300, six runs on busy cores took from `2 T` to `3.3 T`.

**Cost.** None.

**Review.** An independent review pickled and copied errors whose `results` had not been read, sent them through Dask's and tblib's pickling, and read them from four threads at once and in a forked child. Each gave the whole list, and a dropped error kept no pin. It did not time the gathers again.
