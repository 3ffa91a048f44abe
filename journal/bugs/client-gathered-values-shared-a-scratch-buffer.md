# Values that were put together saved each other's bytes

Status: fixed.

**Who found it.** An independent tester (a model).

**How it showed.** `asyncio.gather(*map(store.put_value, tiles))` saved the wrong tiles, if each pickled itself through its thread's scratch buffer.

**Cause.** A value's last lent buffer was never copied, since a blocking put writes it at once. With `asyncio` the thread pickled the next value first.

**Fix.** With `asyncio`, a value that has pickled itself has all such buffers copied.

**Test.** `test_gathered_values_that_share_a_threads_scratch_buffer_keep_their_own_bytes`.

**Cost.** That copy.
