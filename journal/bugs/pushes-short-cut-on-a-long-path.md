# On a long path, a short cut failed a push or a scatter

Status: fixed.

**How it showed.** It was found by reading the code, while [the same for a get](transfer-short-cut-loses-the-first-answer.md) was traced. On a round trip of `T/10`, where `T` is `--timeout`, a cut of `0.48 T` began at nine moments of a first push. Eight gave `NodeUnreachable` for a healthy destination.

**Cause.** The detector had two rules for a node's failure. The one for gets allows for [a long path and for slow handshakes](transfer-short-cut-on-a-long-path.md). The one for pushes and scatters, `has_timed_out`, counted a plain 16 ticks.

**Fix.** Both use the same end of a party's patience. None of nine such cuts then failed a push or a scatter.

**Test.** `FarPush.*` and `test_a_short_cut_of_the_first_dial_does_not_fail_a_push`.

**Cost.** On a long path `NodeUnreachable` comes up to two ticks later, which is still within `T` of the last question. A destination that answers a `Hello` slowly and then falls silent has `T` from that `Hello`.
