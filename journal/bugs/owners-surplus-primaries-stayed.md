# Surplus primaries stayed after a pause

Status: fixed.

**How it showed.** A tester counted up to 14,000 more primaries than were asked for, after nodes had been paused. They took room and quota until their objects were freed. Promise 6c says that they are cache again.

**Cause.** An owner sent `Demote` once, and from then on took the copy for cache. A node that has just thawed often has its link reset, and the message went with it. A `Demote` could also overtake a placement that the repair had gone on without, whose answer was then ignored.

**Fix.** A location records that it was demoted, until its holder asks whether the object is saved. After a reset of that link, such copies are demoted again. So is one whose placement succeeds after all.

**Test.** `Repair.ADemotionIsRepeatedAfterEachResetUntilItsHolderHasAskedAboutIt` and `Repair.APrimaryThatIsMadeAfterItsDemotionIsDemotedAgain`.

**Cost.** One more bit of a location, and a pass over the records at the first reset after a demotion.

**Review.** At first any change of role cleared that record, and so did taking the holder for dead. A trial check for surplus primaries in the simulator showed it: `Repair.ADemotionIsRepeatedThoughItsHolderWasTakenForDeadBeforeTheReset`.
It also showed a placement that succeeded after a report of damage had removed its location: `Repair.APrimaryThatReplacesADamagedCopyTooLateIsDemoted`.
