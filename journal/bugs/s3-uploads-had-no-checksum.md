# Uploads had no checksum

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A bucket with Object Lock refused every upload. And a pack that was damaged on its way showed only at the load, after the last good save had been removed.

**Cause.** No request carried a checksum of its body.

**Fix.** Each carries `Content-MD5`, and is sent again if the server says `BadDigest`.

**Test.** `test_an_upload_is_whole_on_such_a_server`, `test_a_pack_that_is_damaged_on_its_way_is_sent_again`.

**Cost.** The sum takes processor time: see [the numbers](../s3.md#checksums).
