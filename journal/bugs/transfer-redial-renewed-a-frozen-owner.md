# On a long path, a frozen owner got new time from the dial that its own silence caused

Status: fixed.

**How it showed.** An independent review of [the time that a slow handshake gives](transfer-short-cut-on-a-long-path.md) began a get of a frozen owner's object every `T/4`, where `T` is `--timeout`. The round trip was `T/10`, and nothing was cut. The first get failed in time, and the next three after 1.55, 1.3 and 1.04 `T`.

**Cause.** When the owner had failed, the reader reset its link. The next handshake was slow, as all are on that path, and so gave the calls that were still waiting more time.

**Fix.** A handshake gives no time to a call that was waiting when its party failed.

**Test.** `FirstDial.ACallThatOutlastsItsOwnersFailureGetsNoTimeFromTheNextHandshake`.

**Cost.** None.

**Review.** A second independent review looked for false errors on the simulated clock, and found none. A call that begins during a short cut keeps the handshake's time, and one that begins as a long cut heals has time for a whole dial. Both are tests of `FirstDial`. By reading: if the next cut follows a long one at once, a call that began between them may lose up to `T/5` of that time.
That breaks no promise. The time is lost only if no proof has come for `0.8 T`, so no answer passed between the cuts, and to the reader they were one cut of over `T/2`. The call still has its own `0.9 T`. Any proof in between gives it the handshake's time again.
