# A Python value is one object, and `asyncio` waits without a thread for each call

2027-01-04, revisited on 2027-01-05 and 2027-01-08. **Stands.** [Dask](dask.md) no longer uses this pickler.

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

## Other libraries
[Slices stored their parents, and several kinds of array were copied for each reader](bugs/client-slices-and-foreign-arrays.md). Each library now has a module in `plasmid.values`, which is imported when one of its types is first met.
The format did not change.

| Question | Chosen | Rejected |
|---|---|---|
| How is an Arrow slice cut down? | Type by type, with `concat_arrays` for nested types. Numbers and strings are not copied | `concat_arrays` alone: 10 rows of string views still took 436 kB of 759, and of a dense union 679 kB of 779. `take`: it has no kernel for views or runs |
| How is a Polars frame stored? | As Arrow arrays, for the types that come back the same | Every type: an `Enum` came back as another type, and `Int128` raised |
| What happens at a write to a tensor? | Its pages are copy-on-write, since PyTorch has no read-only tensors | The store's read-only pages, on which `add_` would be a segfault |
| How are a tensor's bytes reached? | By `ctypes` | By `numpy()`, which has no `bfloat16`, and marks the caller's storage as not resizable |
| Is PyTorch in `make test`? | No. `make pythons TORCH=1` installs conda-forge's build for CPUs, of about 800 MB | PyPI's build, which brings gigabytes of CUDA |

Milliseconds for `put_value` and for `get_value`, each the best of three on a busy machine, with Python 3.13. The table has 5 million rows, of a number and a string.

| Value | Bytes before | Bytes now | Put before | Put now | Get before | Get now |
|---|--:|--:|--:|--:|--:|--:|
| 1% of an Arrow table | 154 M | 1.6 M | 18 | 2.1 | 8.9 | 1.4 |
| A whole Polars frame | 214 M | 214 M | 238 | 25 | 232 | 11 |
| 10 rows of it | 1,109 | 834 | 0.26 | 0.30 | 0.24 | 0.09 |
| A subclass of `ndarray` | 40 M | 40 M | 29 | 3.9 | 26 | 2.0 |
| A tensor | 40 M | 40 M | 30 | 4.8 | 55 | 2.8 |
| 1% of it | 40 M | 0.4 M | 62 | 0.4 | 69 | 0.1 |
| 100,000 small objects | 1.5 M | 1.5 M | 192 | 220 | 78 | 69 |

The last row is what the rules cost other values. To sum the lengths of string views by `list_element` took 106 ms of that Polars put, and by a cast takes a fifth of that or less.
Slices of 12,000 random nested Arrow arrays, and of 7,000 Polars frames made from them, came back equal.

## Wrong guesses
- **That the newest libraries were enough to test with.** With PyArrow 14 and 16 every table raised, and with 18 and 21 every Polars frame that had strings. Random slices then crashed those two on a null buffer that Arrow's cast leaves.
  Before PyArrow 18, arrays are now left to pickle. The older versions were run once by hand, and no test installs them.
- **That Arrow's `nbytes` shows whether an array is a slice.** It counts all the text of string views, and leaves out a struct's own bitmap.
- **That every strided array could be copied out.** That expanded a broadcast array. The pickler now stores only the distinct elements.
- **That ProxyStore's `get` would give `None` everywhere as soon as `evict` returned.** A cached copy can serve for up to `--timeout` more (promise 3b). Asking the owner before each get would cost a round trip for each key.
  ProxyStore's own cache is as stale, so we documented it instead.
