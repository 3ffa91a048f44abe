# `refs` of a job that was made beyond a cut could be empty while the cut healed

Status: fixed.

**Who found it.** An independent tester (a model), with the promise check's seed 88213, and then in 2 of 8 lossy heals.

**How it showed.** A data link came back before the view links, and a member that was down described the job. `refs` then gave an empty list for up to `0.45 T`, with no error.

**Cause.** A member [does not count](../lists-by-audits.md) for a job whose stamp is no lower than its own. But each side of a cut counts its own stamps, so the job's very maker could seem to have fallen before it made the job.

**Fix.** While a job's maker is down and unsettled, or seems to have fallen before the job, and for `T` after its return, all members that went down with it or later count for that job.

**Weighed.** To raise those members' stamps in the view would also make them count for good for jobs that were made after their death.

**Test.** `IsMissedForAJobThatWasMadeOnItsSideOfACut`.

**Cost.** A member that died within `T` before the maker's absence can fail a list for that time. By reading, a maker that restarts beyond the cut and is heard first is not covered.
