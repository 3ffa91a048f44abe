# A node's own reset hid that its peer had a different secret

Status: fixed.

**How it showed.** Repeated runs of the suite found it: `test_a_connection_made_with_a_withdrawn_secret_is_closed_and_no_other` failed in 10 of 90 runs on busy cores. The get said that the owner "did not answer", and not that it has a different secret.

**Cause.** A node resets the link of a peer that has given no proof for `0.8 T`, and recorded that as silence. A call that failed before the next dial had ended then named the wrong cause.

**Fix.** Silence does not replace a mismatch of secret, version, name or encryption that a handshake has found in the last `T/5`.

**Test.** `Detection.ThisNodesOwnResetHidesNoFreshMismatch`. The unchanged real test then passed 100 of 100 runs.

**Cost.** None.

**Wrong guesses.** We first blamed that day's changes to the detector, but the older code failed too.
