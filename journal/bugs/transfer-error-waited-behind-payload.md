# An error waited for an answer that was queued behind payload

Status: fixed.
Reproducer: `known_error_waits_behind_payload`, `known_overlapping_faults_make_an_error_late`

**How it showed.** On a link of 0.8 Mbit/s, `ObjectLost` came after two timeouts. When pongs passed but the owner's list did not, it came after 1.25.

**Cause.** A verdict needs the owner's list and the holders' denials. Those travelled only on the usual link, while pongs on the probe link kept renewing the wait.

**Fix.** A batch of questions that a pong on the other link has overtaken is repeated there, and is answered on the link that it came on. While the probe link overtakes payload, new batches of up to 64 go on it at once. The first case of the second reproducer is [another bug](transfer-holder-named-late.md).

**Test.** `LateErrors.ALookupThatIsStuckBehindPayloadIsRepeatedOnTheProbeLink`, `LateErrors.QuestionsAreAnsweredOnTheLinkThatTheyCameOn`.

**Cost.** Protocol: the probe link also carries `Query`, `Lookup` and their answers.

**Review.** An independent review followed, by reading, repeated and late answers on both links and the loss of either link. It found nothing.
