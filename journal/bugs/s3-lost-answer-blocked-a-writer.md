# One lost answer failed an upload whose caller may not read

Status: fixed.

**Who found it.** An independent tester (a model), at 2d2d512f.

**How it showed.** The repeat of a conditional write was refused. The upload failed, and left an object that blocked every retry.

**Cause.** The fix for [uploads that overlap](s3-upload-deleted-anothers-files.md) knew its own objects only by a HEAD.

**Fix.** If a request was repeated and the mark cannot be read, the ETag in a listing is compared with the sums that were sent.

**Test.** `test_an_upload_is_whole_on_such_a_server`.

**Cost.** None. A bucket whose ETags are no MD5, as under KMS, still needs the right to read.
