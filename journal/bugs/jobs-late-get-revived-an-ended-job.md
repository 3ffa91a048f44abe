# A late get brought an ended job back to life

Status: fixed.

**How it showed.** An independent tester (a model) read an ended job's object just over `--orphan-time` after the end. The get raised `ObjectFreed`, but all eight nodes then listed the job as living, and took puts into it. No fault was needed.

**Cause.** A node keeps an ended share for longer than the record of its job's end. It answered the reader with that share's description, which reads as the record of a living job. Only one of the four places that send descriptions added the end.

**Fix.** `Shares::send_description` is the only sender, and puts the end first. The share keeps the end's time, so that retelling it does not make every node remember it anew.

**Test.** `EndedJobs.ALateReaderIsToldOfTheEndTogetherWithTheShare`.

**Cost.** One more small message with each description of an ended share.
