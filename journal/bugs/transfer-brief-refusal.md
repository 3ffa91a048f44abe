# One refused connection was taken for a node's death

Status: fixed.
Reproducer: `known_brief_refusal_is_taken_for_death`

**How it showed.** A firewall that rejected dials for a tenth of a timeout made gets raise `OwnerDied` or `ObjectLost` within milliseconds.

**Cause.** The failure detector took one `ECONNREFUSED` as final.

**Fix.** For every call a refusal is only silence. It still starts a search at once, and an owner still begins its repairs at once, since a needless copy harms nobody.

**Test.** `Refusals.ThatLastUnderHalfATimeoutFailNoGet`, and `Refusals.ThatGoOnFailAGetWithinATimeout` for the deadline.

**Cost.** When a node is killed, its readers get their error after 0.9 of `--timeout`, where it took under a second.

**Review.** An independent review timed 18 kinds of call after four nodes were killed together. All that failed did so in 0.75 to 0.95 of a timeout, but for a push of 30,000 lost objects (1.03) and a stream of 90,000 (1.17, with the caller's handling of each error), on a busy machine. It found that [a long put still believed a refusal](transfer-long-put-believed-a-refusal.md), which is fixed.
