# A put of a buffer that was changing gave a ref that nobody else could read

Status: fixed.
Reproducer: `client_changing_buffer_gives_a_ref_that_is_lost`

**How it showed.** The put succeeded. The first reader on another node got `ObjectCorrupt`, and the only copy was dropped as damaged.

**Cause.** The client read the caller's bytes twice, once to hash and once to copy. A draft was hashed before its buffer was cut off.

**Fix.** `ObjectWriter` reads the caller's bytes once, and hashes the copy: a buffer of 256 KiB for objects under 32 MiB, and the store's own pages for larger ones. A draft is detached first, and hashed through the read-only mapping.

**Test.** `test_an_object_whose_buffer_was_changing_can_be_read`.

**Cost.** Speed: a put of under 32 MiB makes one more copy, within the processor's cache. On a busy machine that was within the noise of `put_many`, for objects of 1 KB and of 100 KB. A seal maps the draft's pages a second time.

**Review.** An independent review read the order of detaching and hashing in a seal, and found nothing. It ran no new case.
