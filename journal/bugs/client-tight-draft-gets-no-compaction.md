# `create` raises StoreFull where a put fits, if under a page is to spare and the room is in two pieces

Status: fixed.

**How it showed.** An independent tester found it in plain use (9c). In a store of 8 MiB, put 50,000 bytes and 1,000, and free the first. A draft of 8 MiB less 4 KiB then raises `StoreFull`, and a put of that size succeeds. It took 15 of 52 drafts in a random test of exact fits. Nothing is lost.

**Cause.** It is what [the fix for tight drafts](store-draft-needs-whole-pages.md) leaves. The request for whole pages lacks bytes, so no holes are joined for it. The second request, for just the bytes, does not wait, and so gives up before the compactor has moved anything.
When the second request does succeed, it comes only after `--full-timeout`.

**Fix.** None was built. To let the second request wait would double the time of every true `StoreFull` of a draft. The node could instead fall back to granules by itself, when the bytes fit and whole pages do not. That changes admission and the reply to the worker, which was too much risk for a window of 4 KiB just before a release.

**Test.** `test_a_draft_fits_in_the_last_page_of_room_that_is_in_two_pieces`.

**Cost.** None. A `put` of the same bytes succeeds.

**Later fix.** The node now falls back to granules by itself, when whole pages could not be had even by spilling. The worker sees that from the offset, so there is one request and one wait.
