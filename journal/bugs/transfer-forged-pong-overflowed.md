# A pong with an absurd time overflowed a subtraction

Status: fixed.

**How it showed.** The core's fuzzer found it, with seed 773807135 after 6,863 inputs, and with seed 200969962 after 3,225. UndefinedBehaviorSanitizer reported a signed overflow in `Detector::on_proof`.

**Cause.** A pong echoes its ping's time. The node passed over times in the future, but took the age of any other, even of the lowest 64-bit number. Only a peer that has the secret can send one.

**Fix.** A time below zero, which no clock reads, counts as zero.

**Test.** `Detection.AnAnswerFromBeforeAnyClockProvesNothing`, which can fail only under that sanitizer. Both of the fuzzer's inputs now pass.

**Cost.** None.
