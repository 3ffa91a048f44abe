# A scatter failed in a wave, because a repeated offer was not forwarded

Status: fixed.

**Who found it.** The simulator's experiment `silent-wave`, at its first run, and a wave on 600 real nodes in the same hour.

**How it showed.** In a silent wave, one scatter on a surviving machine raised `NodeUnreachable`, "cannot make 2 copies", and named a machine that had gone. That took 8 s in the simulator, and 14 s on the real nodes, for 3 objects of 2,021.

**Cause.** Three faults met.
1. A founder sends its `WriteTerm` ahead of a batch's offers, and a home forwards nothing without one. After a reset the offers were repeated, but not the term. Two nodes that dial each other at once have such a reset, so a cold job had them among all its producers.
   Those objects had one copy until the rest of their call was stored, and then took the steward's way.
2. If their home went meanwhile, the call was to begin again once that home was late. But a member that had said that it was slow was not late even when it was down, and by then it was pinged no longer.
3. The steward then gave up on the object, and the client raised, although it still had the bytes.

The first was traced in the simulator. The other two are from reading, since the real nodes' logs do not show them.

**Fix.** The term and the share's description go ahead of the repeated offers too. A member that is down is late, whatever it has said. And a call whose home has fallen silent with an object's only copy begins again without that home, [as after a restart](jobs-scatter-fails-for-a-restarted-home.md).

**Test.** `Forwarding.AHomeForwardsAnOfferThatIsRepeatedAfterAReset`, `OverloadedWriter.PassesOverAMemberThatIsDownThoughItHadSaidThatItIsSlow`, `test_a_wave_during_writes_fails_no_call_and_adds_little`. The third fault has no test with a silent home, since the second fix then comes first.

**Cost.** A call that begins again puts all its buffers again, and not only the lost ones.

**Wrong guess.** That the steward had chosen a dead node for the second copy. The error names the first copy's node.
