# A link that was moved and moved back during a load made a dataset of two versions

Status: fixed.
Reproducer: `datasets_link_that_flips_back_mixes_versions`

**How it showed.** Every later open, on any node, gave files of both releases.

**Cause.** Files were opened by path, and only the scans before and after were compared.

**Fix.** Each descriptor is compared with what the scan saw. The two scans must also agree on the inode and times of every directory and link on the
way, so that a scan cannot itself be a mixture.

**Test.** `test_a_link_that_flips_and_flips_back_mixes_no_versions`.

**Cost.** One more `statx` for each file that is loaded, and a few for each link. A load starts again if a file came and went in its directories.

**Review.** An independent review exchanged directories in a loop. The root and those inside it were noticed, and [those above it were
not](datasets-exchanged-directory-mixed-versions.md).
