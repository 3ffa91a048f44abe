# An heir took the primary from a job object's healthy home

Status: fixed.

**How it showed.** In the promise check's profile `churn` with seed 5508 at b893280c, and in `scarce` with seed 5601 at cbe0a83b. The home of a detached object no longer had its copy, against promise 2a. The object had all its copies on other nodes.

**Cause.** Only the founder's record said which holder was the home. An heir counts primaries in the order of their reports, so a home that came back from a pause was the surplus one.

**Fix.** The copy that a put saves has a bit which says so, until it is demoted. Its holder ignores a `Demote` unless it is draining or cannot read the copy, and reports the bit.
The steward then relieves the stand-in, as a founder does. So promise 2a, like the count of copies, rests on the holder and not on any steward.

**Test.** The simulator's check "2a home kept" no longer excuses objects that may have had an heir, and is now also made when jobs are at rest. The planted bug `heir-demotes-a-home` takes the fix out.
`test_a_healthy_home_keeps_its_primary_under_an_heir` runs seed 5508.

**Cost.** The last spare bit of a `Copy`, and 40 bytes instead of 32 for each copy in a report.
