# Some settings that the `aws` command reads were ignored

Status: fixed.

**Who found it.** An independent tester (a model), with a credentials file in 28 spellings, and then by reading.

**How it shows.** With `AWS_ACCESS_KEY_ID = ...` in `~/.aws/credentials`, requests were not signed, and the error said that no credentials were found. `key: value` and `[profile "two words"]` were not read either.
Two omissions gave no error of their own. `$AWS_DEFAULT_PROFILE` was passed over for the default profile, which may be another account's. An endpoint in a `[services NAME]` section was passed over, so requests for a lab's own server would have gone to Amazon.

**Fix.** `src/s3/settings.cc` reads all of these.

**Test.** `test_the_files_are_read_as_the_aws_command_reads_them`.
