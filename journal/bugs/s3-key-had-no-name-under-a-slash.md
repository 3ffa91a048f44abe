# A key's file could not be uploaded under a slash

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** `plasmid get plasmid://JOB/KEY -o s3://BUCKET/DIR/` was refused, though a file is to keep its own name there.

**Cause.** The key was looked up, and then treated as an object with no name.

**Fix.** It gets the last part of its key.

**Test.** `test_a_keys_file_keeps_its_name_under_a_slash`.

**Cost.** None.
