# A node crashed in its compactor, with no fault at all

Status: fixed.

**How it showed.** An independent tester had eight workers put and free small and large objects in a nearly full store of 8 MiB. The node died of SIGSEGV within 24 s, in 4 of 4 runs, and its objects were lost (B0d, S6).

**Cause.** A survey takes several steps, and the store changes between them. A long hole was counted in the region where it began, and again in a later one, after an object had taken its start. The planned run is as long as its holes together, so it reached past the end of the store. The compactor then read past its index of regions.

**Fix.** A plan ends at the end of the store. Within the store a wrong plan does no harm, since each move is decided on what is there at the time. The index checks its bound too.

**Test.** `Compaction.AHoleThatIsSurveyedTwiceLeadsNoSlidePastTheEnd`.

**Cost.** None.
