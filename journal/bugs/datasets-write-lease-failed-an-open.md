# A write lease on a master copy failed an open

Status: fixed.

**How it showed.** By reading, and then in a test. Samba and the kernel's NFS server hold a write lease on a file that a client has open. An open or a put of that file raised `InvalidArgument`, with "Resource temporarily unavailable".

**Cause.** The loader opens files with `O_NONBLOCK`, so that a pipe in a file's place cannot hang it. Such an open asks the lease's holder to let go, but fails instead of waiting.

**Fix.** The loader tries again every 5 ms, within the caller's timeout. It gives up after 60 s: by default, the kernel takes a lease away after 45 s.

**Test.** `test_an_open_waits_for_the_holder_of_a_write_lease`.

**Cost.** The open waits for the lease's holder, as any other reader does.
