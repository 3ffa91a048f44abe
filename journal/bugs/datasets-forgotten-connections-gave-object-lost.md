# An open gave ObjectLost if a firewall had forgotten its node's connections

Status: fixed.

**How it showed.** A tester dropped the packets of one node's idle connections, and let new ones pass. Opens of a healthy dataset raised `ObjectLost` after `0.7 T`:
19 of 60 at `T` = 2 s, 18 of 30 at 1 s, 1 of 8 at 4 s, and none of 28 at the default of 10 s. Gets of objects survived the same fault.

**Cause.** Datasets use only the usual link, and TCP gives up a dead one 8 ticks and a retransmission timeout after the first send. The holder may first be polled at beat 4, after the keeper and its successors.
So its connection was replaced at beat 13 to 17, while the call failed at beat 14.

**Fix.** If TCP finds that some member's kernel has stopped acknowledging, or did within the last 4 beats, a call waits until it is `0.9 T` old. That limit is read off the clock, so slow beats do not add to it.
A frozen or killed node still costs `0.7 T`.

**Test.** `ForgottenReader.*`. In the tester's case, 0 of 90 opens now fail, 30 each at `T` = 1, 2 and 4 s. With the holder cut off, five opens failed after 0.68 to `0.8 T`.

**Cost.** After a cut or a loss of power, `ObjectLost` for a dataset can take up to `0.95 T` instead of `0.7 T`. A search that has found nothing asks TCP about each member's connection once in a beat.
TCP's shortest retransmission timeout is 200 ms, so with a `T` of about a second or less the new connection can still come too late.

**Not chosen.** Resetting such a connection early would break every transfer on it at each short cut. Polling all members at once would cost a census whenever a keeper is late.
