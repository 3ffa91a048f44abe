# A gather's later slice waited anew for a steward that could not tell

Status: fixed.

**Who found it.** The simulator, with seed 23000000014, after a change to the size of a share's record had moved it.

**How it showed.** A get raised more than a timeout after every holder had gone out of reach. The node had so little heap that the gather read 16 objects at a time.

**Cause.** The steward answered, but reached holders that the reader did not, so its list was never final. A search that began late then counted its patience with the steward from its own start.

**Fix.** Once every holder that the steward names has had the call's whole time, such a search asks the members itself, and ends when they have answered. That was already so for a silent steward.

**Test.** That seed.

**Cost.** None.
