# `refs` and `datasets.ls` left out what only a silent node had

**Who found it.** Independent testers (models).

**How it showed.** A job with one copy had objects on a node that was paused. `refs(job)` returned the others as if they were all, which broke promise 11i. `datasets.ls` and the counts of `jobs()` were short too.
The same mistake had five more forms:
- `ls` was short behind one cut link, and left out guests.
- An heir's list left out what guests and delisted nodes held.
- A founder that had just thawed listed objects that were freed meanwhile.
- `locations` of a job's object was empty or short on a node that was cut off, or if the holder was paused.
- `plasmid status` showed no datasets, with no word, if their list could not be had.

**Cause.** A listing stopped waiting for a member once the view had it down, and its reply could not say so.

**Fix.** [One rule](../lists-by-audits.md) says which silent members count. The call then raises `NodeUnreachable` within `T`, with their names, and with what it found in `.results`. That entry has the cost and the wrong guesses.

**Test.** `tests/cluster/durability/test_whole_lists.py`. The simulator holds every list of refs, and every count, against the truth.
