# Values, asyncio and ProxyStore

## One object for a value
A pickle and its buffers go in one object, so that a value has one ref and one lifetime. A draft
could have held them, and is no slower (2 GB: 0.57 s, against 0.69 to 0.73 s; a throwaway script).
But a draft's pages count in the writer's resident size while the original still does, and Dask's
nanny kills by that. So the client got `put_joined`, which writes with `pwritev`.

NumPy puts strided arrays and arrays of times inside the pickle, where they would come back as
copies. Our pickler takes them out, and masked arrays too.

That pickler once copied every strided array, which expanded a broadcast one: it now stores the distinct elements. The other losses that a review found
under Dask (an extra attribute, shared memory, a `np.memmap`'s file) are `pickle`'s own. Keeping them would take a rule for each type, so they are
[documented](../docs/python.md#values) and tested instead.

## asyncio without a thread for each call
Streams and pushes could already be waited for again after a timeout. Gets got the same in
`start_get`, and `Wait::ready` says when to try again; the binding turns that into an eventfd. Ten
thousand single gets at once, from another node, take 1.0 s (a throwaway script, on a busy machine).

A blocked call is also what notices that its own node is silent, and these calls never block. So while
any waits, one thread asks the node for its `stats` ten times a second, and fails them all if that fails.

Puts stay on threads, because their work is copying and hashing. Frees have threads of their own:
behind eight puts that wait for room, the free that makes the room would never run.

## ProxyStore's deferred keys
`new_key` must name an object that does not exist yet, and a ref holds a size and a checksum. Names
in the store would need a table that some node keeps. A file in a shared directory, which gets the
ref later, needs nothing new, and only `Store.future` pays for it.

The first test expected `get` to give `None` on every node as soon as `evict` returned. A cached copy
can serve for up to `--timeout` more (guarantee 3b). Asking the owner before each `get` would close
that, at a round trip for each key; ProxyStore's own cache is as stale, so it is documented instead.
