# On a long path, a frozen owner is reported late if a cut interrupts the dial to its node

Status: open.

**How it showed.** The round trip is `T/10`, where `T` is `--timeout`. An owner is frozen, and a get has to dial its node. If the path is cut for 0.48 `T` during that dial, `OwnerDied` can be late. It came after 1.1 to 1.35 `T` at four of six moments that were tried. A node that is paused during the dial looks like a far one, so the simulator's seed 163627 shows the same on a short path, by `0.05 T` or more. At seed 857098 a cut lets no ping follow that handshake, and the reader waits for all the time that it gave.
Resets can take the place of the cut. With a link slowed to 10 or 30 Mbit/s, and every connection reset before its first question was answered, errors for owners that had ended came after up to `1.9 T`. That fits the time which slow handshakes give, but was not traced.
In those storms live owners are reported dead too, and rightly: a plain TCP client beside the nodes could not finish two exchanges on one connection for `1.9 T` or more in any of the 11 storms that gave errors. In the one storm where it could, no call failed.

**Cause.** Promises 2b and 3a conflict. With `--encrypt` a dial takes three round trips, and the first ping a fourth. A cut that comes late in the dial makes it start again, or wait for TCP to retransmit. So a healthy owner's first pong may come after `T`, and 2b forbids an error before it. Until then the reader sees the same as from a frozen owner, for which 3a wants an error by `T`.

**Fix.** None. The reader waits, because [not waiting gave false errors](transfer-short-cut-on-a-long-path.md) in 12 of 14 such cuts. Handshakes add at most `T` to a silence, however many there are. A quick pong from the node ends the wait within 2 ticks. Its second slow one does so within 4, or two of its round trips if those are longer. A live owner's pong comes after its node's, so a node that is back only in the last 2 ticks leaves no time to tell. A node that vouched for its owners within the handshake would save up to two round trips. That was not tried, and a second dial would still end close to `T`.

**Test.** `test_a_frozen_owner_is_reported_in_time_though_the_first_dial_was_cut`, expected to fail. A second test ran seed 163627. That seed and 857098 pass at f3d78f63, so it was removed.

**Cost.** None.
