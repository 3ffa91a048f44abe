# The C interface is a thin shell over the C++ client, with refs as values

2027-01-10. **Stands.**

## The problem
The C++ client has no stable ABI, and labs write tasks in Rust, Go and R. Each would have needed a shim of its own.

## The options
None was raced, since each call only adds a copy of its refs to the C++ one.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A ref | 128 opaque bytes: a length, and the ref's own serialized form | A handle costs an allocation and a release for each of millions. The C++ struct would freeze its layout, and has no check, so a zeroed ref would be followed |
| Options | Plain arguments. A new option gets a new function | A struct with a size field is harder to declare by hand in another language |
| Errors | A number, and the message in a thread's own variable | An error object is one more thing to release. Go must pin its thread to read the message, as for `errno` |
| Lists | A callback | An array needs an allocator that both sides agree on |
| The library | Shared, with a version script, and never unloaded | A static one would make every user link the C++ runtime and four libraries |

## What it leaves out
Shuffles, streams, pushes, datasets and saves. The partial results of a failed `refs` are not given, so accepting a loss takes `plasmid jobs --accept-loss`.
