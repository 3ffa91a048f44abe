# After a long cut, the room of freed objects came back up to 15 minutes late

Status: fixed.

**How it showed.** A holder that was cut off for over 30 timeouts kept freed objects until its next report.

**Cause.** The owner stopped repeating its `Drop`, and a holder whose link had been idle did not know of the cut.

**Fix.** After 30 repeats the owner probes the holder instead, and sends the drops once it answers. It gives up after 1,000 probes.

**Test.** `Owner.AHolderThatReturnsFromALongCutIsToldOfAFreeWithoutSpeakingFirst`.

**Cost.** A dead holder of freed objects is probed for hours instead of minutes.

**Review.** By reading, and 300,000 inputs of the directory fuzzer, which checks that an owner comes to rest. Nothing was found.
