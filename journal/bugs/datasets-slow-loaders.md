# Two commands that loaded from a slow filesystem unseated each other for ever

Status: fixed.
Reproducer: `datasets_slow_loaders_unseat_each_other`

**How it showed.** With a pause of one `--timeout` in each read, one command started and two never did.

**Cause.** A loader that stalled for `0.7 T` was replaced by any other that waited, which met the same pause.

**Fix.** When a replaced loader is heard from again, later loaders are allowed twice its pause. A loader that has died or stays stopped still costs only `0.7 T`.

**Test.** `DatasetWaits.LoadersThatAllMeetTheSamePauseDoNotUnseatEachOtherForEver`.

**Cost.** None.

**Review.** An independent review found nothing, by reading and by running the reproducer again.
