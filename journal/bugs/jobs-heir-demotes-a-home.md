# An heir can take the primary from a job object's healthy home

Status: open.

**How it showed.** In the promise check's profile `churn`, with seed 5508 at b893280c. After its founder had left, the home of a detached object no longer had its copy, against promise 2a. Two other nodes had it.

**Cause.** Not traced. An heir does not know an object's home, so it probably took that primary for the surplus one.

**Why it is open.** A copy would have to remember that it is at its home. The simulator excuses this case.

**Test.** `test_a_healthy_home_keeps_its_primary_under_an_heir`, expected to fail, and not run with the suite.

**Cost.** None.
