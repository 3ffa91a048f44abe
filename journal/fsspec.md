# Through fsspec a key is a file, and only an absent key is an absent file

2027-01-10. **Stands.** The code is `python/plasmid/filesystem/`.

## The problem
pandas, PyArrow and Zarr could not name a job's objects. They expect files that can be overwritten, and keys never change.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Other bytes for a key | An error, unless the caller says `overwrite`. fsspec's own test of overwriting says so, and passes | Always to overwrite: a rerun task would silently replace a result that others have used |
| Which errors are `FileNotFoundError` | An absent key | Lost objects and ended jobs too: Zarr fills an absent chunk with zeros. fsspec's own `exists` takes any error for a no, so it is replaced |
| A file that an exception closes | It is not saved | To save it, as a disk does: half a file would hold its key for good, and wake those who wait for it |
| Reading ahead | 64 KiB | fsspec's 5 MiB: a column of Parquet would bring its neighbours. None: each line of text would be a request |

One column of twenty, 0.8 MB in a file of 16 MB, moves under 1.3 MB. One chunk of 80 KB in a Zarr shard of 2 MB moves under 100 KB. The tests check both.

## When a file is saved
The first rule was to save unless an exception was being handled. That [failed in both directions](bugs/fsspec-saved-without-a-sign-of-success.md). Now:

| What ends the file | Result |
|---|---|
| `close`, or the ordinary end of a `with` | Saved, or it raises |
| An exception that leaves a `with`, the file's own or a wrapper's | Not saved. An exit with 0 becomes one with 1 |
| `close` in `except` or `finally` | Not saved, and it raises. The end of a loop at `EOFError` looks just like a clean-up |
| Its release, by the call that took it with no name, by a compressor's explicit `close`, or by a function whose `with` took it and cannot have failed | Saved, if no exception is in flight |
| Any other finalizer, the file's own or a wrapper's | Not saved. The next call raises, unless it writes that key, or the standard pool's task that dropped it fails, or else the process exits with 1 |
| A `close` from inside a native call of PyArrow, to which the opening statement passed the stream | Saved when that call has returned, and not if it raises |

Never to save in a finalizer would be 200 lines simpler. But `pickle.dump(x, fs.open(url, "wb"))` is common, and in a pool's worker no exit status is seen.
A finalizer cannot simply ask for an exception: Python hides the one in flight from `__del__`, and a traceback keeps a file alive until long after the handler. So it checks that the opening statement is still running, and a capsule's destructor, which does see an exception in flight, saves the file.

An independent tester (a model) broke the first form of this in five ways. It trusted the `__exit__(None, None, None)` of an `ExitStack`'s `close`, and the `close` of PyArrow's destructors. It took any subclass of `TextIOWrapper` for one in its finalizer. It raised for a dropped file inside `cat(on_error="omit")`.
And it saved too few unnamed files, which a pool's task then lost. [Some of that remains](bugs/fsspec-unclosed-file-in-a-pool.md).

We then held that nothing could fail such a task, since an exception that is injected into a thread arrives at no fixed place, and can leave a future pending. An independent checker (a model) showed that a trace hook on one frame does arrive at a fixed place. [That is now used](bugs/fsspec-outcome-hidden-from-a-finalizer.md) for a pool's task and for PyArrow's native calls.

We expected no fix for PyArrow's `write_dataset`, since it seemed to close a failed file from C++. It only drops the file, and the finalizer had saved it.

## A wrong guess
Overwriting first freed the old object and then put the new one, and we thought a sentence in the manual enough. An independent tester (a model) showed that a full store then lost the old file, and that 122 of 202 reads meanwhile found no key, which Zarr takes for zeros.
The new object now takes the key in one write of the catalog, as a shuffle's rerun does.
