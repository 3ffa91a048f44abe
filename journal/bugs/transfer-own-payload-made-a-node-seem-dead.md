# A node filled its own slow link until it seemed dead

Status: fixed.
Reproducer: `known_slow_holder_is_taken_for_dead`

**How it showed.** Of 24 nodes that read from one node at 10 Mbit/s with a timeout of 2 s, many got `OwnerDied`.

**Cause.** Each connection's payload was bounded, but not the sum. An overdue piece left the window, which then admitted the next reader's, so pongs waited in a queue that grew with the readers.

**Fix.** `SharedQueue` holds the payload for all peers together to what the link delivers in a tick. An answer from any peer releases all that was sent before its question. While the queue is full the sender pings the peers that wait, so that stalled peers hold up no other.

**Test.** `Congestion.ASenderWhoseLinkDeliversNothingYetQueuesNoMoreForOtherReaders`, and `Congestion.AReaderThatAnswersIsNotHeldUpByThoseThatHaveStalled` for promise 5b.

**Cost.** A node whose readers are all more than a tick away sends only two blocks in each round trip.

**Review.** An independent review found that the limit [began too high and could jump](transfer-first-burst-filled-a-slow-link.md). That is fixed.
