# Through fsspec a key is a file, and only an absent key is an absent file

2027-01-10. **Stands.** The code is `python/plasmid/filesystem.py`.

## The problem
pandas, PyArrow and Zarr could not name a job's objects. They expect files that can be overwritten, and keys never change.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Other bytes for a key | An error, unless the caller says `overwrite`. fsspec's own test of overwriting says so, and passes | Always to overwrite: a rerun task would silently replace a result that others have used |
| Which errors are `FileNotFoundError` | An absent key, or a job that was never found | Lost objects and ended jobs too: Zarr fills an absent chunk with zeros. fsspec's own `exists` takes any error for a no, so it is replaced |
| A file that an exception closes | It is not saved | To save it, as a disk does: half a file would hold its key for good, and wake those who wait for it |
| Reading ahead | 64 KiB | fsspec's 5 MiB: a column of Parquet would bring its neighbours. None: each line of text would be a request |

One column of twenty, 0.8 MB in a file of 16 MB, moves under 1.3 MB. One chunk of 80 KB in a Zarr shard of 2 MB moves under 100 KB. The tests check both.

## A wrong guess
Overwriting first freed the old object and then put the new one, and we thought a sentence in the manual enough. An independent tester (a model) showed that a full store then lost the old file, and that 122 of 202 reads meanwhile found no key, which Zarr takes for zeros.
The new object now takes the key in one write of the catalog, as a shuffle's rerun does.
