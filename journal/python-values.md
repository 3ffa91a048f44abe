# A Python value is one object, and `asyncio` waits without a thread for each call

2027-01-04, revisited on 2027-01-05. **Stands.** [Dask](dask.md) no longer uses this pickler.

## The problem
The store holds bytes, but Python programs have arrays and other values, which should come back without a copy. Programs that use `asyncio` keep thousands of gets waiting, and ProxyStore wants keys for objects that do not exist yet.

## The options
| Question | Chosen | Rejected |
|---|---|---|
| How does a pickle get into one object with its buffers? | `put_joined` writes the parts with `pwritev`: 0.69 to 0.73 s for 2 GB | A draft, which is no slower (0.57 s). But its pages count in the writer's resident size beside the original's, and Dask's nanny kills by that |
| What of the details that `pickle` loses, such as an extra attribute, shared memory or a `np.memmap`'s file? | They are [documented](../docs/python.md) and tested | A rule for each type |
| How does `asyncio` wait? | A get can be resumed after a timeout, and an eventfd says when. Ten thousand single remote gets at once take 1.0 s | A thread for each call |
| How does ProxyStore's `new_key` name a future object, when a ref holds a size and a checksum? | By a file in a shared directory, which gets the ref later. Only `Store.future` pays for it | Names in the store, which need a table that some node keeps |

The times are from throwaway scripts, the second on a busy machine. The other choices were by reasoning.

## The decision
A value has one ref and one lifetime. NumPy puts strided arrays and arrays of times inside the pickle, from where they would come back as copies, so our pickler takes them out, and masked arrays too.

`asyncio` still needs a few threads:
- A blocked call is what notices that its own node is silent, and these calls never block. So while any waits, one thread asks the node for its `stats` ten times a second, and fails them all if that fails.
- Puts stay on threads, because their work is copying and hashing.
- Frees have their own threads. Behind eight puts that wait for room, the free that makes the room would never run.

## Wrong guesses
- **That every strided array could be copied out.** That expanded a broadcast array. The pickler now stores only the distinct elements.
- **That ProxyStore's `get` would give `None` everywhere as soon as `evict` returned.** A cached copy can serve for up to `--timeout` more (promise 3b). Asking the owner before each get would cost a round trip for each key.
  ProxyStore's own cache is as stale, so we documented it instead.
