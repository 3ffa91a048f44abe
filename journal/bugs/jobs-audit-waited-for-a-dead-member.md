# An audit could wait for good for a member that was down

Status: fixed.

**Who found it.** An independent tester (a model), in about one run of three.

**How it showed.** After a restart, `members_unsettled` stayed at 1, though every object had its copies. One later crash then made lists raise.

**Cause.** The restarted node was the [auditor](../lists-by-audits.md). It had a dead member, which was settled already, only as a suspect, and so asked it too. A round begins anew when the lives that are up change, and a suspect's going down does not change those.

**Fix.** An auditor asks no suspect. No member answers until it has that suspect down, and a refutation begins the round anew.

**A wrong guess.** We first looked for a record that seemed to lack a copy, since [that check](jobs-audits-passed-before-the-repairs.md) had just become stricter.

**Test.** `HoldsUpNoAuditorThatHadItOnlySuspect`.

**Cost.** None.
