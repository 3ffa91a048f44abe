# `plasmid status` and the metrics left out calls on datasets

Status: fixed.

**How it showed.** An independent tester of operations found it. A put of a dataset waited for room and was refused. Its node was `ok`, listed no wait and counted no refusal, so no alert could fire.

**Cause.** The snapshot walked only the `Core`'s requests.

**Fix.** It also lists puts and opens of datasets that wait for room or for a link, and `refusals_for_room` counts their `StoreFull`.

**Test.** `test_a_dataset_that_waits_for_room_or_is_refused_it`.

**Cost.** A snapshot looks at up to 64 calls for each of 64 datasets. A call that is loading, hashing, searching or having copies made is not listed.
