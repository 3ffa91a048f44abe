# A cancelled upload can leave its claim, which blocks the key

Status: fixed.

**Who found it.** An independent tester (a model), who ran the new tests on too few cores. `test_an_upload_takes_nothing_from_another_at_any_step` failed once.

**How it showed.** After SIGTERM, `plasmid get -o s3://` left its `.plasmid-upload-*` object. Later uploads to that key would be refused.

**Cause.** The signal ended the claim's PUT without waiting for an answer. The DELETE that withdraws the claim then overtook it at the server.

**Fix.** A write without a body is whole as soon as it is sent. After a signal its answer is awaited for up to 5 s. That also covers empty files, and the request that begins an upload in parts.

**Test.** `test_a_cancelled_upload_withdraws_a_claim_that_the_server_is_slow_to_write`. It depends on timing, so only `make soak` runs it.

**Cost.** A signal can take 5 s longer to end an upload whose server hangs at such a write.
