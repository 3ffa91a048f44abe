# A bucket's URL in a Path was saved in a local directory

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** `store.save(job, Path("s3://lab/night"))` succeeded, and wrote to `./s3:/lab/night`.

**Cause.** `pathlib` drops one of the two slashes, and only `://` was refused.

**Fix.** A save, a load and a dataset's copy refuse a path that begins with a scheme and `:/`.

**Test.** `test_a_path_that_was_a_url_is_refused`.

**Cost.** Such a directory must be named with `./` in front.
