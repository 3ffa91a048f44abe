# `create()` raised `StoreFull` with under 4 KiB to spare, where a put of that size fit
Status: fixed.
Reproducer: none; an independent review found it.

**How it showed.** A store with 1 KiB free took a put of 100 bytes, and refused a draft of 100 bytes.

**Cause.** A draft is mapped writable into its worker, and the kernel protects whole pages. A page that it shared with a sealed object would let the worker change that object, against 1d.

**Fix.** When whole pages have been refused, the worker asks once more, without waiting, for just the bytes. It then writes the draft in private memory, and the seal copies that into the room, which it has held all along.

**Test.** `test_a_draft_fits_where_a_put_of_its_size_does`, which used to be expected to fail.

**Cost.** Only such a draft: it comes after `--full-timeout`, takes its size of the worker's memory, and is copied once.

Since then, [every draft's ends](client-sealed-draft-under-a-device.md) are written in that way.

**Wrong guesses.** It was first left open, on the argument that the seal of a private draft could fail for room. Reserving the room at the start removes that.

**Review.** An independent review made such drafts of 0 to 300,001 bytes between sealed neighbours, with a fork, writes after the seal, and a close before it. It found nothing.
