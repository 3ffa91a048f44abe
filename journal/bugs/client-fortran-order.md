# An array in Fortran order came back with other rows

Status: fixed.
Reproducer: `client_put_of_a_fortran_array_reorders_it`

**How it showed.** `put(frame.to_numpy())` stored the values column by column, so `np.frombuffer(view).reshape(shape)` gave other rows, with no error. The docstring said so, but the caller rarely knows an array's order.

**Cause.** The binding accepted a buffer that was contiguous in either order.

**Fix.** Every call that takes a buffer refuses one that is not in C order, as `file.write` and `hashlib` do, and names `put_value`. ProxyStore's connector goes through those calls. Dask's frames are flat by the time that they are put.

**Test.** `test_a_buffer_in_fortran_order_is_refused_by_every_call`, `test_an_array_that_is_in_both_orders_is_put`.

**Cost.** A program that relied on the old order must put `array.T`. To reorder the bytes instead would have given that program wrong results in silence.

**Review.** An independent review tried ten odd orders, and found nothing.
