# An error is late if the reader or the owner pauses just when holders must be probed

Status: open.
Reproducer: `known_overlapping_faults_make_an_error_late`

**How it showed.** Both holders of an object are frozen, and its owner's node is frozen for the first 0.45 `T` of a get. `ObjectLost` comes after 1.25 `T`, where `T` is `--timeout`. Likewise a get whose own node is frozen for 0.6 `T` hears of a silent owner after 1.5 `T`.

**Cause.** Promises 2b and 3a conflict. Let the owner be away until `a`, so that the reader first learns of the second holder at `a`. That holder may have been dead from the start, and 3a then wants an error by `T`. Or it may have been cut off at `a` for a time `b`, and 2b then forbids an error if `a` and `b` are under `T/2`. The reader sees the same in both cases until `a + b`, plus the time to reconnect. For `a` and `b` near `T/2` that is after `T`. The same holds if the reader's own node is away until `a`, since it can probe nobody. And it holds if a pong gets through between two faults and the answer to a question does not, as at the simulator's seed 248517 in version 1.0, and at seed 150808 now. The reader has then just heard from the owner, and the second fault may yet be short.

**Fix.** None is possible while both promises stand, so the answer stays right and the error is late, by the length of the first pause. Giving a late-named holder only 12 ticks would meet 3a for pauses of up to 0.35 `T`, but would leave a cut holder no time to reconnect, so it was not done. The reproducer's second case [is fixed](transfer-error-waited-behind-payload.md).

**Test.** `test_an_error_is_in_time_though_the_owner_was_away_when_holders_had_to_be_named`, which is expected to fail. The view now tells of frozen holders in time, so the test cuts them off from the reader alone.

**Cost.** None.

**Review.** An independent review checked the argument. `a + b` is under `T`, so the conflict lies wholly in the time to reconnect. On a quick path it needs both to be within a tick of `T/2`, which the reproducer's 0.45 just misses. But the reader knows nothing of the path to a holder that it has never heard from, and with a round trip of `T/10` any `a` over `0.1 T` conflicts. So the argument stands, for a reader that probes only named holders. Probing every node of the cluster while an owner is silent would escape it, at a connection for each pair of nodes, and only for holders in `--peers`.
