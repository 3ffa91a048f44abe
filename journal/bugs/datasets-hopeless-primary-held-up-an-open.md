# A primary that could not be kept held up an open, and evicted other datasets

Status: fixed.

**How it showed.** An independent tester of the commands found it. A node accepted an order and spilled for it, which showed that it could not keep the dataset and still read back.
An open of that dataset, which fitted as cache, waited for `--full-timeout`. Beside such an order or put, every cached dataset was evicted as soon as it was closed.

**Cause.** The open shared the order's request for room. And that request said that it lacked some bytes, which Admission tried to get by evicting and spilling, though only a free could help.

**Fix.** A node declines an order that is still waiting for room when an open has waited with it for two beats. The keeper asks again later, when the copy is cached. A request that only a free can help has nothing evicted or spilled.

**Test.** `test_an_open_does_not_wait_with_a_primary_that_cannot_fit`, `test_a_put_that_cannot_be_kept_evicts_no_dataset`.

**Cost.** Such an open is up to two beats and a turn late. A repair or a drain whose order was declined may take ten beats longer.

**Wrong guesses.** That a node [could tell beforehand](datasets-primaries-took-the-readers-room.md). It cannot know what its spilling will pick.
