# On a link that loses a third of its large packets, a get can raise `ObjectLost` though bytes arrive

Status: open.

**How it shows.** An independent tester dropped 40% of the packets of over 1,200 bytes, with `T` = 1 s. Of 60 gets of 120 kB, 21 raised `ObjectLost` after 24 to 52 `T`, while the holder answered and parts of the block arrived.
At 30% loss, 4 of 49 gets of 250 kB failed. Gets of 30 kB survived 45%. Pushes fail less often, and later: 4 of 30, after 69 to 85 `T`. Nothing is lost.

It is partly a regression from [the fix for paths that drop all large packets](transfer-lost-blocks-hang-sends.md). In a build from before that, 5 of 60 gets failed, after 66 to 78 `T`.

**Cause**, by reading. A reader adds up the stalls of connections that fell silent as soon as they began, and gives up at five timeouts. Only a whole block clears that sum.
[A sender clears its own](transfer-slow-block-counted-as-a-stall.md) whenever a connection gets large packets through. Both also give up after 100 broken connections without a block, as they always did.

**What was tried.** A reader was made to clear its sum when a connection had brought over two packets' worth, one of them full by TCP's `rcv_mss`, since small messages also add up to that much. It passed unit tests with a stand-in for TCP.
That was not enough. In its one run, the test below still raised `ObjectLost`, and took 92 s. That length fits the limit of 100 breaks, but the run was not traced, and the rate of failures was not measured.
Nor was the change tried on a real path that drops all large packets, where a get must still fail after about `5 T`. So it was not kept.
The earlier fix stays, since it ended a hang of `64 T` under a wrong MTU, which is a far more common fault.

**Test.** `test_gets_outlast_the_loss_of_many_large_packets`, expected to fail. It is random and slow, so it runs only with `pytest --runxfail`. It showed the bug in 2 of 2 runs.
