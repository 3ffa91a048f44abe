# Answers that S3's reference allows failed an upload

Status: fixed.

**Who found it.** An independent tester (a model), at 831657b4.

**How it showed.** Errors within a status of 200, bodies that were cut off, and `OperationAborted` were not retried. A completion that took over a minute was cut off, though spaces kept coming. rclone's server names an answer's root otherwise, so nothing over 16 MiB could be sent to it.

**Cause.** A body was judged only after the retries had ended. libcurl's limit is on the rate, and not on silence.

**Fix.** A request names the field that it needs under any root, and is repeated without it. Only a minute with no byte ends a request.

**Test.** `test_an_upload_is_whole_on_such_a_server`. Its slow case is in `make soak`.

**Cost.** None.
