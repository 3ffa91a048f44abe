# A byte order mark hid the AWS credentials

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** A credentials file that began with one gave "no AWS credentials were found".

**Cause.** The mark was taken for a part of the first heading.

**Fix.** It is skipped.

**Test.** `test_the_files_are_read_as_the_aws_command_reads_them`.

**Cost.** None.
