# `create()` raises `StoreFull` with under 4 KiB to spare, where a put of that size fits
Status: open.
Reproducer: none; an independent review found it.

**How it showed.** A store with 1 KiB free took a put of 100 bytes, and refused a draft of 100 bytes.

**Cause.** A draft is mapped writable into its worker, and the kernel protects whole pages. A page that it shared with a sealed object would let the worker change that object, against 1d.

**Fix.** None within the store. A draft in private memory, copied at the seal, would fit, but would no longer be written in place, and its seal could fail for room. The error is clear and loses nothing.

**Test.** `test_a_draft_fits_where_a_put_of_its_size_does`, which is expected to fail.

**Cost.** None.
