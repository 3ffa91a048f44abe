# `get_value` gave other bytes for a class that rebuilds itself from a buffer's exporter

Status: fixed.

**How it showed.** An independent tester of the clients put the `bytearray` subclass with which Python's manual explains pickle protocol 5. Its seven bytes came back as the whole stored object, header and pickle included, with no error (A10).

**Cause.** Pickle was given slices of one memoryview. That class reads `memoryview(buffer).obj`, which for a slice is the exporter of the whole.

**Fix.** Each buffer has an exporter of its own, which covers only its bytes and keeps the pin.

**Test.** `test_a_class_may_rebuild_itself_from_its_buffers_exporter`.

**Cost.** Three small Python objects for each buffer of a value.

**What was left alone.** [The frames of a Dask result](client-dask-frames-shared-one-mapping.md), which have since been parted too.

**Review.** A second tester compared 2,516 values with what pickle gives, checked how long pins last, and found nothing.
