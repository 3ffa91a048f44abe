# A large put was starved by small objects that were put and soon freed

Status: fixed.

**How it showed.** An independent tester found it. On a store of 64 MiB with no spill file, four workers each put 8 MiB and freed it 0.1 s later, again and again. A put of 56 MiB waited for all of `--full-timeout` and raised `StoreFull`, in 5 of 5 runs. Workers that held drafts instead did not starve it.

**Cause.** A gate closes again, with more patience, if memory that was held at its last closing drains after it has opened. It does so only if the head would fit without all newer memory. That sum had only pinned bytes, so the head seemed hopeless once idle primaries had taken the place of the older ones.

**Fix.** The sum includes newer idle primaries. They still do not stop the head's clock, and only those that were held at the last closing close the gate again. So the patience grows to about the life of such an object and no further, even if the head is hopeless. Twelve such puts then took at most 0.3 s each.

**Test.** `ChurningStore.*`.

**Cost.** Small puts wait for the large one. Behind a hopeless one they can wait a few times, each for up to about twice the life of their objects.

**Review.** If the small objects were also read, [the put still starved](store-large-put-starved-by-objects-that-are-read.md).
